"""Superset's REST API creates a dataset, and answers the query of a chart."""

import psycopg
import pytest


@pytest.fixture
def post_request(tmp_path, monkeypatch):
    """Returns a function that sends a request to Superset as an administrator."""
    configuration = tmp_path / "superset_config.py"
    configuration.write_text(
        "SQLALCHEMY_DATABASE_URI = 'sqlite://'\n"
        "SECRET_KEY = 'a key that only this test of a dataset and a chart uses'\n"
        "WTF_CSRF_ENABLED = False\n"
    )
    monkeypatch.setenv("SUPERSET_HOME", str(tmp_path))
    monkeypatch.setenv("SUPERSET_CONFIG_PATH", str(configuration))
    from superset.app import create_app
    from superset.extensions import appbuilder, db, security_manager

    application = create_app()
    with application.app_context():
        appbuilder.sm.user_model.metadata.create_all(db.engine)
        appbuilder.add_permissions(update_perms=True)
        security_manager.sync_role_definitions()
        role = security_manager.find_role("Admin")
        security_manager.add_user("admin", "a", "b", "a@example.com", role, "password")
        db.session.commit()
    client, headers = application.test_client(), {}

    def post_request(path, body):
        response = client.post(f"/api/v1/{path}", json=body, headers=headers)
        assert response.status_code < 300, response.text
        return response.json

    login = {"username": "admin", "password": "password", "provider": "db"}
    token = post_request("security/login", login)["access_token"]
    headers["Authorization"] = f"Bearer {token}"
    return post_request


def test_charts_of_a_table_a_view_and_a_query(dsns, post_request):
    with psycopg.connect(dsns[1]) as connection:
        connection.execute("""
            CREATE TABLE chart_readings (
                feeder varchar(8), read_at timestamptz, kwh numeric(8, 2), PRIMARY KEY (feeder, read_at)
            );
            CREATE VIEW chart_view AS TABLE chart_readings;
            INSERT INTO chart_readings VALUES
                ('north', '2026-01-01 10:00', 1), ('north', '2026-01-01 11:00', 2),
                ('north', '2026-01-02', 4), ('south', '2026-01-02', 0.5), ('north', '2025-01-01', 9)""")
    database = {"database_name": "grid", "sqlalchemy_uri": dsns[0]}
    database_id = post_request("database/", database)["id"]
    day = {
        "columnType": "BASE_AXIS",
        "expressionType": "SQL",
        "sqlExpression": "read_at",
        "label": "day",
        "timeGrain": "P1D",
    }
    total = {
        "expressionType": "SIMPLE",
        "aggregate": "SUM",
        "column": {"column_name": "kwh"},
        "label": "total",
    }
    query = {
        "columns": [day, "feeder"],
        "metrics": [total],
        "filters": [
            {"col": "read_at", "op": "TEMPORAL_RANGE", "val": "2026-01-01 : 2026-02-01"}
        ],
        "series_columns": ["feeder"],
        "series_limit": 1,
        "series_limit_metric": total,
        "orderby": [[total, True]],
    }
    for source in [
        {"table_name": "chart_readings"},
        {"table_name": "chart_view"},
        {"table_name": "virtual", "sql": "SELECT * FROM chart_readings WHERE kwh > 0"},
    ]:
        dataset = {"database": database_id, "schema": "public", **source}
        datasource = {"id": post_request("dataset/", dataset)["id"], "type": "table"}
        chart = {"datasource": datasource, "queries": [query]}
        assert post_request("chart/data", chart)["result"][0]["data"] == [
            {"day": 1767225600000, "feeder": "north", "total": 3},
            {"day": 1767312000000, "feeder": "north", "total": 4},
        ]

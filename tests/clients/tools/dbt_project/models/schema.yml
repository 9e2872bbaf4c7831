version: 2
models:
  - name: dbt_latest
    columns:
      - name: meter_id
        data_tests: [unique, not_null]

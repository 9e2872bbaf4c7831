//! The dashboard's files and the JSON that they poll. Nodes are identified by their indexes.

use std::time::Duration;

use cutwise_engine::{ActivityFilter, Node, QueryReport};
use cutwise_types::{NodeId, NodeSet};
use serde_json::{Value, json};

use super::message::Response;

pub async fn find_resource(node: &Node, role: &str, path: &str) -> Option<Response> {
    let serve_script = |content| Response::new("text/javascript", content);
    let serve_json = |value: Value| Response::new("application/json", value.to_string());
    Some(match path {
        "/" => Response::new("text/html", include_str!("assets/index.html")),
        "/style.css" => Response::new("text/css", include_str!("assets/style.css")),
        "/dashboard.js" => serve_script(include_str!("assets/dashboard.js")),
        "/common.js" => serve_script(include_str!("assets/common.js")),
        "/node_panel.js" => serve_script(include_str!("assets/node_panel.js")),
        "/query_detail.js" => serve_script(include_str!("assets/query_detail.js")),
        "/query_list.js" => serve_script(include_str!("assets/query_list.js")),
        "/timeline.js" => serve_script(include_str!("assets/timeline.js")),
        "/layout.js" => serve_script(include_str!("assets/layout.js")),
        "/map.js" => serve_script(include_str!("assets/map.js")),
        "/api/mesh" => serve_json(describe_mesh(node)),
        _ => serve_json(describe_activity(node, role, path.strip_prefix("/api/")?).await?),
    })
}

/// Asks other nodes. The paths are `queries`, `queries/MAX_AGE_SECONDS`, `nodes/INDEX/queries/ID`,
/// `nodes/INDEX/queries/ID/trace` and `nodes/INDEX/links`.
async fn describe_activity(node: &Node, role: &str, path: &str) -> Option<Value> {
    let (mut nodes, mut filter) =
        (node.mesh.get_topology().list_nodes(), ActivityFilter::default());
    match Vec::from_iter(path.split('/'))[..] {
        ["queries"] => filter.max_query_age = Some(Duration::MAX),
        ["queries", seconds] => {
            filter.max_query_age = Some(Duration::from_secs(seconds.parse().ok()?))
        }
        ["nodes", index, ref subject @ ..] => {
            nodes = NodeSet::single(NodeId(index.parse().ok()?)).intersection(&nodes);
            match subject {
                ["queries", id] => filter.query_id = Some(id.parse().ok()?),
                ["queries", id, "trace"] => filter.traced_query_id = Some(id.parse().ok()?),
                ["links"] => filter.includes_links = true,
                _ => return None,
            }
        }
        _ => return None,
    }
    let report = node.gather_activity(nodes, filter, role).await;
    let queries: Value = report.queries.iter().map(describe_query).collect();
    Some(json!({ "node_count": report.nodes.len(), "queries": queries, "links": report.links }))
}

fn describe_mesh(node: &Node) -> Value {
    let (catalog, state) = (node.catalog.get_snapshot(), node.mesh.get_link_state());
    let topology = &catalog.topology;
    let describe_node = |index| {
        let health = if !state.get_reachable_nodes().contains(index) {
            "unreachable"
        } else if state.get_unreadable_nodes().contains(index) {
            "recovering"
        } else {
            "healthy"
        };
        json!({
            "index": index,
            "name": topology.get_name(index),
            "health": health,
            "replicas": catalog.get_candidates(index),
        })
    };
    let links = topology.get_links().iter().map(|link| {
        let (source, target) = (link.source, link.target);
        let is_observed =
            [source, target].iter().any(|&end| state.get_reachable_nodes().contains(end));
        json!({
            "source": source,
            "target": target,
            "bandwidth_bps": link.bandwidth_bps,
            // Only its ends report a link.
            "is_up": is_observed.then(|| state.is_link_up(source, target)),
            "load": state.get_load(source, target).max(state.get_load(target, source)),
        })
    });
    let nodes: Value = topology.list_nodes().iter().map(describe_node).collect();
    json!({ "local_node": node.get_id(), "nodes": nodes, "links": Value::from_iter(links) })
}

fn describe_query(query: &QueryReport) -> Value {
    let error = query.outcome.as_ref().and_then(|outcome| outcome.as_ref().err());
    json!({
        "node": query.node,
        "id": query.id,
        "pid": query.process_id,
        "role": query.role_name,
        "sql": query.sql,
        "start_ms": query.start_timestamp / 1000,
        "duration_ms": query.duration.as_secs_f64() * 1e3,
        "is_running": query.outcome.is_none(),
        "row_count": query.outcome.as_ref().and_then(|outcome| outcome.as_ref().ok()),
        "sqlstate": error.map(|error| error.state.as_str()),
        "error": error.map(|error| &error.message),
        "rounds": query.rounds,
        "attempt_count": query.attempt_count,
        "plan": query.plan_json.as_ref().and_then(|text| text.parse::<Value>().ok()),
        "trace": query.trace_json.as_ref().and_then(|text| text.parse::<Value>().ok()),
    })
}

#[cfg(test)]
mod tests {
    use cutwise_engine::TestCluster;
    use cutwise_topology::Topology;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn text_and_plan_of_a_query_are_hidden_from_other_roles() {
        let topology = Topology::from_pairs(2, &[(0, 1)]).unwrap();
        let cluster =
            TestCluster::start(topology, "CREATE TABLE people (name TEXT)", 1).await.unwrap();
        for text in
            ["CREATE ROLE viewer PASSWORD 'example'", "SELECT * FROM people WHERE name = 'secret'"]
        {
            cluster.run_sql(NodeId(0), text).await.unwrap();
        }
        let node = cluster.get_node(NodeId(1)).unwrap();
        for path in ["/api/queries", "/api/nodes/0/queries/1"] {
            for (role, expected) in [(TestCluster::USER, true), ("viewer", false)] {
                let response = find_resource(&node, role, path).await.unwrap().encode_message(true);
                assert_eq!(response.contains("secret"), expected, "{response}");
            }
        }
        for (role, expected) in [(TestCluster::USER, true), ("viewer", false)] {
            let response =
                find_resource(&node, role, "/api/nodes/0/queries/1/trace").await.unwrap();
            assert_eq!(response.encode_message(true).contains("\"lanes\":[{"), expected, "{role}");
        }
    }
}

//! The dashboard's files and the JSON that they poll. Nodes are identified by their indexes.

use cutwise_engine::Node;
use cutwise_execution::QueryRecord;
use serde_json::{Value, json};

use super::message::Response;

pub fn find_resource(node: &Node, role: &str, path: &str) -> Option<Response> {
    let serve_script = |content| Response::new("text/javascript", content);
    let serve_json = |value: Value| Response::new("application/json", value.to_string());
    Some(match path {
        "/" => Response::new("text/html", include_str!("assets/index.html")),
        "/style.css" => Response::new("text/css", include_str!("assets/style.css")),
        "/dashboard.js" => serve_script(include_str!("assets/dashboard.js")),
        "/layout.js" => serve_script(include_str!("assets/layout.js")),
        "/map.js" => serve_script(include_str!("assets/map.js")),
        "/api/mesh" => serve_json(describe_mesh(node)),
        "/api/queries" => {
            serve_json(node.list_visible_queries(role).iter().map(summarize_query).collect())
        }
        _ => {
            let id: u64 = path.strip_prefix("/api/queries/")?.parse().ok()?;
            let queries = node.list_visible_queries(role);
            serve_json(describe_query(queries.iter().find(|query| query.id == id)?))
        }
    })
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
        json!({
            "source": source,
            "target": target,
            "bandwidth_bps": link.bandwidth_bps,
            "is_up": state.is_link_up(source, target),
            "load": state.get_load(source, target).max(state.get_load(target, source)),
        })
    });
    let nodes: Value = topology.list_nodes().iter().map(describe_node).collect();
    json!({ "local_node": node.get_id(), "nodes": nodes, "links": Value::from_iter(links) })
}

fn summarize_query(query: &QueryRecord) -> Value {
    let (outcome, age) = (query.outcome.as_ref(), query.origin.start_time.elapsed());
    let error = outcome.and_then(|outcome| outcome.as_ref().err());
    json!({
        "id": query.id,
        "sql": *query.origin.sql,
        "duration_ms": query.duration.unwrap_or(age).as_secs_f64() * 1e3,
        "is_running": outcome.is_none(),
        "row_count": outcome.and_then(|outcome| outcome.as_ref().ok()),
        "sqlstate": error.map(|error| error.state.as_str()),
        "error": error.map(|error| &error.message),
        "rounds": query.measurements.rounds,
        "attempt_count": query.measurements.attempt_count,
    })
}

fn describe_query(query: &QueryRecord) -> Value {
    let mut description = summarize_query(query);
    if let Some(planned) = &query.planned
        && let Some(explanation) = &planned.explanation
    {
        let bottleneck = explanation.bottleneck.as_ref().map(|(cut, bytes)| {
            json!({ "links": cut.links, "bytes_per_second": cut.bytes_per_second, "bytes": bytes })
        });
        let bags = explanation.bags.iter().map(|bag| {
            let nodes = Vec::from_iter(bag.nodes.iter());
            json!({ "description": bag.description, "depth": bag.depth, "nodes": nodes })
        });
        description["plan"] = json!({
            "predicted_rounds": planned.prediction.rounds,
            "bound_rounds": explanation.bound_rounds,
            "bottleneck": bottleneck,
            "bags": Value::from_iter(bags),
            "lines": explanation.lines,
            "routes": planned.plan.routes,
        });
    }
    description
}

#[cfg(test)]
mod tests {
    use cutwise_engine::TestCluster;
    use cutwise_topology::Topology;
    use cutwise_types::NodeId;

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
        let node = cluster.get_node(NodeId(0)).unwrap();
        for path in ["/api/queries", "/api/queries/1"] {
            for (role, expected) in [(TestCluster::USER, true), ("viewer", false)] {
                let response = find_resource(&node, role, path).unwrap().encode_message(true);
                assert_eq!(response.contains("secret"), expected, "{response}");
            }
        }
    }
}

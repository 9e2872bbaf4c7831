use std::time::Duration;

use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use serde_json::json;

fn format_file(ids: &[&str], links: &[(&str, &str, f64, f64)]) -> String {
    let format_link = |&(source, target, rate, latency): &(&str, &str, f64, f64)| json!({"source": source, "target": target, "bandwidth_bps": rate, "latency_ms": latency});
    let nodes = Vec::from_iter(ids.iter().map(|id| json!({"id": id, "latitude": 59.3})));
    format!("{:#}", json!({"nodes": nodes, "links": Vec::from_iter(links.iter().map(format_link))}))
}

#[test]
fn invalid_files_name_the_cause() {
    let link = ("a", "b", 2e6, 5.0);
    for (text, expected) in [
        (format_file(&["a", "b"], &[("a", "c", 2e6, 5.0)]), "unknown node \"c\""),
        (format_file(&["a", "b", "a"], &[link]), "duplicate node id \"a\""),
        (format_file(&["a", "b", "c"], &[link]), "disconnected: node \"c\""),
        (format_file(&["a", "b"], &[("a", "b", 0.0, 5.0)]), "bandwidth_bps 0"),
        (format_file(&["a", "b"], &[("a", "b", 2e6, -1.0)]), "latency_ms -1"),
        (format_file(&["a", "b"], &[link, ("a", "a", 2e6, 5.0)]), "self link"),
        (format_file(&["../a"], &[]), "invalid node id \"../a\""),
        (format_file(&[".."], &[]), "invalid node id"),
        (format_file(&["a,b"], &[]), "invalid node id"),
        (format_file(&[""], &[]), "invalid node id"),
        (format_file(&[], &[]), "no nodes"),
        (r#"{"nodes": [{"id": "a", "address": "host"}]}"#.into(), "invalid address \"host\""),
        ("{\"nodes\": [\n{}]}".into(), "missing field `id` at line 2"),
    ] {
        let message = Topology::parse_json(&text).unwrap_err().message;
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn byte_order_mark_and_crlf_are_accepted() {
    let text = format_file(&["a", "b"], &[("a", "b", 2e6, 5.0)]);
    let saved_text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    assert_eq!(Topology::parse_json(&saved_text).unwrap(), Topology::parse_json(&text).unwrap());
}

#[test]
fn parallel_links_add_their_rates() {
    let text = format_file(&["a", "b"], &[("a", "b", 2e6, 5.0), ("b", "a", 1e6, 7.5)]);
    let link = *Topology::parse_json(&text).unwrap().find_link(NodeId(1), NodeId(0)).unwrap();
    assert_eq!((link.bandwidth_bps, link.latency), (3_000_000, Duration::from_micros(7500)));
}

#[test]
fn removed_node_keeps_its_index_through_serialization() {
    let original = Topology::generate(TopologyKind::Line, 3, 0).unwrap();
    let text = format_file(
        &["new", "s002", "s001"],
        &[("s001", "s002", 2e6, 5.0), ("new", "s002", 2e6, 5.0)],
    );
    let changed = original.apply_file(&serde_json::from_str(&text).unwrap()).unwrap();
    let decoded: Topology = serde_json::from_value(json!(changed)).unwrap();
    assert_eq!(decoded, changed);
    assert_eq!(
        ["s000", "s001", "new"].map(|name| decoded.find_node(name)),
        [None, Some(NodeId(1)), Some(NodeId(3))]
    );
    assert_eq!(decoded.get_name(NodeId(0)), "s000");
    assert_eq!(decoded.get_neighbours(NodeId(2)), [NodeId(1), NodeId(3)]);
}

#[test]
fn serialized_link_to_a_missing_node_is_rejected() {
    let mut value = json!(Topology::generate(TopologyKind::Line, 2, 0).unwrap());
    value["links"][0]["target"] = json!(9);
    assert!(serde_json::from_value::<Topology>(value).is_err());
}

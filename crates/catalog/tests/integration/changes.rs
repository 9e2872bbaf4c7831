use cutwise_catalog::{Role, ScramVerifier, View};

use crate::*;

fn create_view(name: &str, dependency: &str) -> CatalogChange {
    let view = View {
        name: name.to_owned(),
        environment: None,
        query_sql: format!("SELECT * FROM {dependency}"),
        dependencies: vec![dependency.to_owned()],
    };
    CatalogChange::CreateView { view, or_replace: true }
}

fn drop_table(name: &str, cascade: bool) -> CatalogChange {
    CatalogChange::DropTable { name: name.to_owned(), if_exists: true, cascade }
}

fn apply_changes(changes: Vec<CatalogChange>) -> cutwise_types::Result<CatalogSnapshot> {
    create_genesis(TopologyKind::Line, 3).apply_change(&CatalogChange::Batch(changes))
}

#[test]
fn a_table_identifier_is_never_reused() {
    let snapshot =
        apply_changes(vec![create_table("t"), drop_table("t", false), create_table("t")]);
    assert_eq!(snapshot.unwrap().get_table("t").unwrap().id, TableId(2));
}

#[test]
fn a_change_without_effect_keeps_the_version() {
    assert_eq!(apply_changes(vec![drop_table("t", false)]).unwrap().version, 1);
}

#[test]
fn views_protect_their_dependencies_and_form_no_cycle() {
    let snapshot =
        apply_changes(vec![create_table("t"), create_view("v", "t"), create_view("w", "v")])
            .unwrap();
    let get_state = |change| snapshot.apply_change(&change).unwrap_err().state;
    assert_eq!(get_state(drop_table("t", false)).as_str(), "2BP01");
    assert_eq!(get_state(create_view("v", "w")), SqlState::UNSUPPORTED);
    assert_eq!(get_state(create_table("v")), SqlState::DUPLICATE_TABLE);
    assert!(snapshot.apply_change(&drop_table("t", true)).unwrap().views.is_empty());
}

#[test]
fn the_last_read_write_role_cannot_be_dropped() {
    let verifier =
        ScramVerifier { iteration_count: 1, salt: vec![], stored_key: vec![], server_key: vec![] };
    let role = Role { name: "operator".to_owned(), verifier, is_restricted: false };
    let snapshot = apply_changes(vec![CatalogChange::CreateRole(role.clone())]).unwrap();
    let result =
        snapshot.apply_change(&CatalogChange::DropRole { name: role.name, if_exists: false });
    assert_eq!(result.unwrap_err().message, "the cluster must keep at least one administrator");
}

//! Detects a change of the messages between nodes that keeps the protocol version.
//!
//! The encoding has no field names or tags, so a type's definition determines its bytes. A record
//! for each version lists a hash of every serializable type, and of the code that frames messages.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use cutwise_transport::PROTOCOL_VERSION;
use quote::ToTokens;
use syn::visit_mut::VisitMut;
use syn::{Attribute, Item, Visibility};
use xxhash_rust::xxh3::xxh3_64;

/// These crates serialize only files and client messages.
const IGNORED_CRATES: [&str; 7] =
    ["cutwise", "differential", "experiments", "formats", "server", "simulation", "workload"];
/// This file writes bytes without serde.
const FRAME_FILE: &str = "transport/src/frame.rs";
const RECORD_COMMAND: &str =
    "cargo test --workspace --test integration record_wire_format -- --ignored";

/// Removes the syntax that does not affect the bytes.
struct Normalizer;

impl VisitMut for Normalizer {
    fn visit_attributes_mut(&mut self, attributes: &mut Vec<Attribute>) {
        attributes.retain(|attribute| attribute.path().is_ident("serde"));
    }

    fn visit_visibility_mut(&mut self, visibility: &mut Visibility) {
        *visibility = Visibility::Inherited;
    }
}

fn list_source_files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => {
            entries.flat_map(|entry| list_source_files(&entry.unwrap().path())).collect()
        }
        Err(_) => Vec::from_iter(
            path.extension().filter(|&extension| extension == "rs").map(|_| path.to_owned()),
        ),
    }
}

/// Returns the name and hash of each definition in `source` that determines serialized bytes.
fn describe_definitions(source: &str, includes_all_code: bool) -> Vec<String> {
    if !includes_all_code && !source.contains("Serialize") {
        return Vec::new();
    }
    let describe_item = |mut item: Item| {
        let is_included =
            includes_all_code || item.to_token_stream().to_string().contains("Serialize");
        let name = match &item {
            Item::Type(item) => item.ident.to_string(),
            Item::Macro(item) => item.mac.path.to_token_stream().to_string(),
            _ if !is_included => return None,
            Item::Struct(item) => item.ident.to_string(),
            Item::Enum(item) => item.ident.to_string(),
            Item::Const(item) => item.ident.to_string(),
            Item::Fn(item) => item.sig.ident.to_string(),
            Item::Impl(item) => format!("impl {}", item.self_ty.to_token_stream()),
            _ => return None,
        };
        Normalizer.visit_item_mut(&mut item);
        let tokens = item.to_token_stream().to_string().replace([' ', ','], "");
        Some(format!("{name} {:016x}", xxh3_64(tokens.as_bytes())))
    };
    syn::parse_file(source).unwrap().items.into_iter().filter_map(describe_item).collect()
}

fn describe_wire_format() -> BTreeSet<String> {
    let mut lines = BTreeSet::new();
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..")).unwrap() {
        let (name, directory) = entry.map(|entry| (entry.file_name(), entry.path())).unwrap();
        if IGNORED_CRATES.iter().any(|&ignored| name == ignored) {
            continue;
        }
        for path in list_source_files(&directory.join("src")) {
            let definitions = describe_definitions(
                &fs::read_to_string(&path).unwrap(),
                path.ends_with(FRAME_FILE),
            );
            lines.extend(definitions.iter().map(|line| format!("{} {line}", name.display())));
        }
    }
    lines
}

fn get_record_path() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/wire-format-{PROTOCOL_VERSION}.txt"))
}

#[test]
fn messages_change_only_with_the_protocol_version() {
    let path = get_record_path();
    let record = fs::read_to_string(&path).unwrap_or_else(|error| {
        panic!("cannot read {}: {error}; run `{RECORD_COMMAND}`", path.display())
    });
    let (recorded, current) = (record.lines().map(str::to_owned).collect(), describe_wire_format());
    let changed = Vec::from_iter(current.symmetric_difference(&recorded));
    assert!(
        changed.is_empty(),
        "these definitions differ from protocol version {PROTOCOL_VERSION}: {changed:#?}\nRaise \
         PROTOCOL_VERSION, unless it is unreleased or no byte changes. Then delete {} and run `{RECORD_COMMAND}`",
        path.display()
    );
}

#[test]
fn description_depends_on_field_order_and_types_but_not_on_comments() {
    let describe_fields = |fields| {
        describe_definitions(&format!("#[derive(Serialize)] struct Ping {{ {fields} }}"), false)
    };
    let original = describe_fields("id: u8, size: u8");
    assert_eq!(describe_fields("/** A comment. */ pub id: u8, size: u8,"), original);
    for fields in ["size: u8, id: u8", "id: u8, size: u16", "id: u8, #[serde(skip)] size: u8"] {
        assert_ne!(describe_fields(fields), original, "{fields}");
    }
}

#[test]
#[ignore = "writes the record of a new protocol version into the source tree"]
fn record_wire_format() {
    let mut file = fs::File::create_new(get_record_path()).expect("this version has no record yet");
    describe_wire_format().iter().for_each(|line| writeln!(file, "{line}").unwrap());
}

//! Compiles the protobuf files. `protox` is written in Rust, so the build needs no `protoc`.

const PROTO_FILES: &[&str] = &["trellis.proto", "import.proto", "backup.proto", "recall.proto"];

/// The protobuf messages whose generated types are also used, unchanged, for JSON.
const JSON_MESSAGES: &[&str] = &[
    "Alias",
    "AliasList",
    "GetReply",
    "PointPage",
    "PointCount",
    "FacetReply",
    "SearchReply",
    "Trace",
    "ClusterStatus",
    "ClusterSettings",
    "ServerStatus",
    "PartitionStatus",
    "CheckReport",
    "DrainReport",
    "WaiverReport",
    "Health",
    "SlowLog",
    "Span",
    "SearchParts",
    "Stall",
];
/// The fields of a search that are optional in JSON, but not in protobuf.
const SEARCH_FLAGS: &[&str] =
    &["vector", "trace", "exact", "with_payload", "exclude_groups", "indices"];
const JSON_ENUMS: &[&str] = &["Outcome", "Metric", "Datatype", "IdType", "FieldType"];
/// The messages that have another shape in JSON, which the type of the same name in `json.rs` gives.
const RESHAPED: &[&str] = &["Point", "PayloadChange", "StoredPoint", "Hit", "IdPage", "FacetValue"];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    // Default stubs let a test stand in for a server with only the calls that it needs.
    let mut builder =
        tonic_prost_build::configure().bytes(".").btree_map(".").generate_default_stubs(true);
    for message in JSON_MESSAGES.iter().chain(JSON_ENUMS) {
        builder = builder.type_attribute(
            format!(".trellis.v1.{message}"),
            "#[derive(serde::Serialize, serde::Deserialize, utoipa::ToSchema)]",
        );
    }
    for name in JSON_ENUMS {
        let lowercase = r#"#[serde(rename_all = "lowercase")]"#;
        builder = builder.type_attribute(format!(".trellis.v1.{name}"), lowercase);
    }
    for name in RESHAPED {
        let shape =
            format!(r#"#[serde(from = "crate::json::{name}", into = "crate::json::{name}")]"#);
        let attributes = format!("#[derive(serde::Serialize, serde::Deserialize)] {shape}");
        builder = builder.type_attribute(format!(".trellis.v1.{name}"), attributes);
    }
    let omit_if_none = r#"#[serde(default, skip_serializing_if = "Option::is_none")]"#;
    for flag in SEARCH_FLAGS {
        let null_is_absent = r#"#[serde(default, deserialize_with = "crate::search::or_default")]"#;
        builder =
            builder.field_attribute(format!(".trellis.v1.SearchRequest.{flag}"), null_is_absent);
    }
    let as_object = r#"#[serde(default, with = "crate::json::object_text")]"#;
    let as_id = r#"#[serde(default, deserialize_with = "crate::id::as_text")]"#;
    let from_json = "#[derive(serde::Deserialize)] #[serde(deny_unknown_fields)]";
    let builder = builder
        .type_attribute(".trellis.v1.SearchRequest", from_json)
        .field_attribute(".trellis.v1.SearchRequest.collection", "#[serde(skip)]")
        .field_attribute(".trellis.v1.SearchRequest.filter", as_object)
        .field_attribute(".trellis.v1.SearchRequest.id", as_id)
        .field_attribute("ClusterStatus.metadata_has_leader", "#[serde(default)]")
        .field_attribute("PartitionStatus.damaged", "#[serde(default)]")
        .field_attribute("PartitionStatus.check_step", omit_if_none)
        .field_attribute("SearchParts.lease_ms", "#[serde(default)]")
        .field_attribute("Trace.parts", omit_if_none)
        .field_attribute("SearchReply.trace", omit_if_none)
        .field_attribute("CheckReport.awaiting_adoption", omit_if_none)
        .field_attribute("CheckReport.mismatched", omit_if_none)
        .field_attribute("CheckReport.uncompared_replicas", omit_if_none)
        .field_attribute("GetReply.partial", omit_if_none)
        .type_attribute(".trellis.v1.ClusterSettings", "#[serde(deny_unknown_fields)]");
    Ok(builder.compile_fds(protox::compile(PROTO_FILES, ["proto"])?)?)
}

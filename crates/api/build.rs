//! Compiles the protobuf files. `protox` is written in Rust, so the build needs no `protoc`.

const PROTO_FILES: &[&str] = &["trellis.proto", "import.proto"];

/// The protobuf messages whose generated types are also used, unchanged, for JSON.
const REPORTS: &[&str] = &[
    "Trace",
    "ClusterStatus",
    "ClusterSettings",
    "ServerStatus",
    "PartitionStatus",
    "CheckReport",
    "DrainReport",
    "Health",
    "IdPage",
];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    // Default stubs let a test stand in for a server with only the calls that it needs.
    let mut builder =
        tonic_prost_build::configure().bytes(".").btree_map(".").generate_default_stubs(true);
    for report in REPORTS {
        builder = builder.type_attribute(
            format!(".trellis.v1.{report}"),
            "#[derive(serde::Serialize, serde::Deserialize, utoipa::ToSchema)]",
        );
    }
    let builder = builder
        .type_attribute(".trellis.v1.ClusterSettings", "#[serde(deny_unknown_fields)]")
        .field_attribute("IdPage.ids", "#[schema(schema_with = crate::point::list_of_ids)]")
        .field_attribute("IdPage.next", r#"#[schema(format = "uint64")]"#);
    Ok(builder.compile_fds(protox::compile(PROTO_FILES, ["proto"])?)?)
}

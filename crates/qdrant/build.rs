//! Compiles the protobuf files of Qdrant's official crate to their descriptors. No code is
//! generated from them.

use cargo_metadata::MetadataCommand;
use protox::prost_reflect::prost::Message;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=Cargo.toml");
    let metadata = MetadataCommand::new().other_options(["--locked".to_owned()]).exec()?;
    let client = (metadata.packages.iter())
        .find(|package| package.name == "qdrant-client")
        .ok_or("qdrant-client is not among the dependencies")?;

    let mut compiler = protox::Compiler::new([client.manifest_path.with_file_name("proto")])?;
    compiler
        .include_imports(true)
        .open_files(["collections_service.proto", "points_service.proto"])?;
    let path = std::path::Path::new(&std::env::var("OUT_DIR")?).join("descriptors.bin");
    Ok(std::fs::write(path, compiler.file_descriptor_set().encode_to_vec())?)
}

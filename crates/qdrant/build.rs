//! Compiles Qdrant's protobuf files to their descriptors. No code is generated from them.

use protox::prost_reflect::prost::Message;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let mut compiler = protox::Compiler::new(["proto"])?;
    compiler
        .include_imports(true)
        .open_files(["collections_service.proto", "points_service.proto"])?;
    let path = std::path::Path::new(&std::env::var("OUT_DIR")?).join("descriptors.bin");
    Ok(std::fs::write(path, compiler.file_descriptor_set().encode_to_vec())?)
}

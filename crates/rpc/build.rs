fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["directory.proto"], ["proto"])?;
    let in_borsh = "#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]";
    Ok(tonic_prost_build::configure()
        .type_attribute("Member", in_borsh)
        .compile_fds(descriptors)?)
}

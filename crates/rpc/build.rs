fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["directory.proto"], ["proto"])?;
    let in_borsh = "#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]";
    let in_serde =
        r#"#[derive(serde::Serialize, serde::Deserialize)] #[serde(rename_all = "lowercase")]"#;
    Ok(tonic_prost_build::configure()
        .build_transport(false)
        .type_attribute("Member", in_borsh)
        .type_attribute("Stage", in_serde)
        .compile_fds(descriptors)?)
}

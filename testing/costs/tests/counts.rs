//! The counts are as recorded, whichever instruction set the kernels use.

use std::process::Command;

fn check(instruction_set: &str) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_freshet-costs"));
    let output = command.env("FRESHET_SIMD", instruction_set).output().expect("the program starts");
    let [out, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "\n{out}{errors}");
}

#[test]
fn the_counts_are_as_recorded() {
    check("fastest");
}

#[test]
fn the_counts_are_the_same_without_wide_instructions() {
    check("portable");
}

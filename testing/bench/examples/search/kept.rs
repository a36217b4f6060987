//! Segments and exact answers that `--keep` saves from one run for the next.
//!
//! Nothing checks that a folder is for the same data. Delete its segments when building changes.

use std::fs;

use anyhow::Result;
use freshet_search::Built;

use crate::Options;

/// The segment of this `name` if it was kept, and otherwise what `build` makes.
pub fn segment(options: &Options, name: &str, build: impl Fn() -> Result<Built>) -> Result<Built> {
    let Some(folder) = &options.keep else { return build() };
    let [bytes, info] = ["segment", "info"].map(|kind| folder.join(format!("{name}.{kind}")));
    if let (Ok(bytes), Ok(info)) = (fs::read(&bytes), fs::read(&info)) {
        return Ok(Built { info: serde_json::from_slice(&info)?, bytes });
    }
    let built = build()?;
    fs::create_dir_all(folder)?;
    fs::write(bytes, &built.bytes)?;
    fs::write(info, serde_json::to_vec(&built.info)?)?;
    Ok(built)
}

/// The same for the distances of the exact answers to some queries.
pub fn truths(
    options: &Options,
    name: &str,
    search: impl Fn() -> Result<Vec<Vec<f32>>>,
) -> Result<Vec<Vec<f32>>> {
    let Some(folder) = &options.keep else { return search() };
    let path = folder.join(format!("{name}.truths"));
    if let Ok(bytes) = fs::read(&path) {
        return Ok(postcard::from_bytes(&bytes)?);
    }
    let truths = search()?;
    fs::write(path, postcard::to_stdvec(&truths)?)?;
    Ok(truths)
}

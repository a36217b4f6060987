//! An export into a folder, which can be stopped at any moment and run again.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use freshet_model::Name;
use indicatif::{HumanCount, ProgressBar};

use super::pages::{Export, settings_of};
use crate::many::Jobs;
use crate::many::folder::{Exported, Line, MANIFEST, Manifest, file_of};
use crate::many::journal::Journal;
use crate::remote::Remote;

/// Which namespaces to export.
pub(super) enum Selection<'a> {
    One(&'a Name),
    Prefix(&'a str),
}

struct Folder {
    path: PathBuf,
    manifest: Journal,
    remote: Remote,
    base64: bool,
}

pub(super) async fn run(
    remote: Remote,
    selection: Selection<'_>,
    path: &Path,
    base64: bool,
    jobs: Jobs,
) -> Result<()> {
    let (started, shown) = (Instant::now(), path.display());
    let (selection, listed) = match selection {
        Selection::One(name) => {
            (name.to_string(), Vec::from_iter(remote.metadata(name).await?.map(|_| name.clone())))
        }
        Selection::Prefix(prefix) => (format!("{prefix}*"), remote.list(prefix).await?),
    };
    if !path.join(MANIFEST).exists() {
        ensure!(!listed.is_empty(), "there is no namespace {selection}");
        std::fs::create_dir_all(path)?;
        ensure!(path.read_dir()?.next().is_none(), "{shown} holds other files: use a new folder");
    }
    let (journal, lines) = Journal::open(&path.join(MANIFEST))?;
    let Manifest { selection: earlier, mut namespaces, is_finished } = Manifest::of(lines);
    ensure!(!is_finished, "{shown} holds a finished export: use a new folder");
    match earlier {
        Some(other) => ensure!(other == selection, "{shown} holds part of an export of {other}"),
        None => journal.append(&Line::Began(selection))?,
    }

    let mut names = BTreeSet::from_iter(listed.into_iter().chain(namespaces.keys().cloned()));
    let all = names.len();
    names.retain(|name| namespaces.get(name).is_none_or(|file| file.next.is_some()));
    let (count, folder) =
        (names.len(), Arc::new(Folder { path: path.into(), manifest: journal, remote, base64 }));
    let job = |name, rows| {
        let earlier = namespaces.remove(&name);
        folder.clone().export(name, earlier, rows)
    };
    let rows = HumanCount(jobs.run("exporting", Vec::from_iter(names), job).await?);
    File::open(path)?.sync_all()?;
    folder.manifest.append(&Line::Finished)?;
    folder.manifest.sync()?;
    let (took, before) = (started.elapsed(), all - count);
    eprintln!(
        "exported {rows} rows of {count} namespaces in {took:.1?}; {before} more were done before"
    );
    Ok(())
}

impl Folder {
    async fn export(
        self: Arc<Self>,
        name: Name,
        earlier: Option<Exported>,
        rows: ProgressBar,
    ) -> Result<()> {
        let path = file_of(&self.path, &name);
        let file = File::options().append(true).create(true).open(&path)?;
        let Some(metadata) = self.remote.metadata(&name).await? else {
            eprintln!("passing over {name}, which has been deleted");
            std::fs::remove_file(path)?;
            return self.manifest.append(&Line::Gone(name));
        };
        let (mut export, mut bytes) = (Export::new(&metadata), 0);
        // A file that an earlier release began is begun again.
        if let Some(Exported { bytes: written, next: Some(next), .. }) = earlier
            && let Ok(begun) = serde_json::from_value::<Export>(next)
            && begun.can_resume(&metadata)
            && written <= file.metadata()?.len()
        {
            (export, bytes) = (begun, written);
        }
        file.set_len(bytes)?;
        let mut output = BufWriter::new(&file);
        export.begin(&metadata, &mut output)?;
        loop {
            rows.inc(export.write_page(&self.remote, &name, self.base64, &mut output).await?);
            output.flush()?;
            tokio::task::block_in_place(|| file.sync_data())?;
            let next = (!export.is_whole).then(|| serde_json::to_value(&export)).transpose()?;
            let exported =
                Exported { bytes: file.metadata()?.len(), settings: settings_of(&metadata), next };
            self.manifest.append(&Line::Wrote(name.clone(), exported))?;
            if export.is_whole {
                return Ok(());
            }
        }
    }
}

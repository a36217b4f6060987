//! Stops a paused process's clocks too, by preloading `clocks.c` into it.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_local::{LocalCluster, Process};

const VARIABLE: &str = "FROZEN_NANOSECONDS";

/// The folder with the library, and with the time that is hidden from each process.
pub struct Clocks(PathBuf);

impl Clocks {
    /// Builds the library in `folder`, and checks that `binary` runs with it.
    pub fn build(folder: &Path, binary: &Path) -> Result<Self> {
        ensure!(cfg!(all(target_os = "linux", target_arch = "x86_64")), "it takes Linux on x86-64");
        std::fs::create_dir_all(folder)?;
        let clocks = Self(folder.canonicalize()?);
        let source = folder.join("clocks.c");
        std::fs::write(&source, include_str!("clocks.c"))?;
        let mut compiler = Command::new("cc");
        compiler.args(["-O2", "-shared", "-fPIC", "-o"]).arg(clocks.library()).arg(source);
        ensure!(compiler.arg("-ldl").status()?.success(), "the library did not build");
        let mut trial = Command::new(binary);
        trial.env("LD_PRELOAD", clocks.library()).env(VARIABLE, clocks.create_file("trial")?);
        ensure!(trial.arg("--version").output()?.status.success(), "the vDSO cannot be changed");
        Ok(clocks)
    }

    /// Restarts the nodes and the indexers with the library.
    pub async fn install(&self, cluster: &LocalCluster) -> Result<()> {
        for process in [cluster.nodes(), cluster.indexers()].concat() {
            process.set_variable("LD_PRELOAD", self.library().display());
            process.set_variable(VARIABLE, self.create_file(process.name())?.display());
            process.kill().await;
        }
        cluster.start_all().await
    }

    /// Sets the clocks of `process` back. It must have been paused for at least that `time`, and still be.
    pub fn hide(&self, process: &Process, time: Duration) -> Result<()> {
        let file =
            std::fs::File::options().read(true).write(true).open(self.0.join(process.name()))?;
        let mut bytes = [0; 8];
        file.read_exact_at(&mut bytes, 0)?;
        let hidden = u64::from_ne_bytes(bytes) + time.as_nanos() as u64;
        Ok(file.write_all_at(&hidden.to_ne_bytes(), 0)?)
    }

    fn library(&self) -> PathBuf {
        self.0.join("clocks.so")
    }

    fn create_file(&self, name: &str) -> Result<PathBuf> {
        let path = self.0.join(name);
        std::fs::write(&path, [0; 8])?;
        Ok(path)
    }
}

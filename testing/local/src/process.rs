//! One member of a local cluster, through all its deaths and restarts.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use freshet_client::Client;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions};

use crate::Port;
use crate::launch::launch;

/// How long a process may take to become ready, even on a busy machine.
const READY_WITHIN: Duration = Duration::from_secs(120);
/// How long a process may take over an orderly stop before it is killed.
const STOP_WITHIN: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How much of its log an error about a process quotes.
const QUOTED_LINES: usize = 30;

/// How to start a process, the same each time.
pub(crate) struct Recipe {
    pub name: String,
    pub binary: PathBuf,
    pub arguments: Vec<OsString>,
    pub environment: Vec<(String, String)>,
    pub port: Port,
    pub ready_path: &'static str,
    pub directory: PathBuf,
    pub log: PathBuf,
}

/// What a process has used since it last started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time, over all threads.
    pub cpu: Duration,
    /// Memory resident now.
    pub resident_bytes: u64,
    /// The most that has been resident.
    pub peak_resident_bytes: u64,
    /// Bytes read from storage devices, which leaves out what the page cache supplied.
    pub read_bytes: u64,
    /// Bytes written to storage devices, or waiting in the page cache to be.
    pub written_bytes: u64,
}

/// A node, an indexer or the emulator. Dropping it kills it.
pub struct Process {
    recipe: Recipe,
    /// The recipe's, until it is replaced.
    binary: Mutex<PathBuf>,
    child: Mutex<Option<Child>>,
    /// These override the recipe's, and those that it inherits.
    variables: Mutex<BTreeMap<String, Option<String>>>,
}

impl Process {
    pub(crate) fn new(recipe: Recipe) -> Self {
        Self {
            binary: Mutex::new(recipe.binary.clone()),
            recipe,
            child: Mutex::new(None),
            variables: Mutex::default(),
        }
    }

    /// Its name in the roster, and its access key at the emulator.
    pub fn name(&self) -> &str {
        &self.recipe.name
    }

    /// `http://127.0.0.1:PORT`
    pub fn url(&self) -> String {
        format!("http://{}", self.recipe.port.address)
    }

    /// A node's cache folder, or the emulator's data.
    pub fn directory(&self) -> &Path {
        &self.recipe.directory
    }

    /// The file that takes its output, across restarts.
    pub fn log(&self) -> &Path {
        &self.recipe.log
    }

    /// `None` unless it is running or paused.
    pub fn pid(&self) -> Option<u32> {
        self.if_alive(|child| child.id())
    }

    /// Its id when it last ran.
    pub(crate) fn last_pid(&self) -> Option<u32> {
        self.child.lock().as_ref().map(Child::id)
    }

    /// Sets a variable of its environment, from its next start on.
    pub fn set_variable(&self, name: &str, value: impl ToString) {
        self.variables.lock().insert(name.to_owned(), Some(value.to_string()));
    }

    /// Takes back what [`set_variable`](Self::set_variable) has set, from its next start on.
    pub fn unset_variable(&self, name: &str) {
        self.variables.lock().remove(name);
    }

    /// Keeps a variable out of its environment, from its next start on.
    pub fn hide_variable(&self, name: &str) {
        self.variables.lock().insert(name.to_owned(), None);
    }

    /// Starts it unless it is alive, without waiting for it to be ready.
    pub fn spawn(&self) -> Result<()> {
        let mut child = self.child.lock();
        if !child.as_mut().is_some_and(is_alive) {
            let launched = launch(self.command()?);
            *child = Some(launched.with_context(|| format!("starting {}", self.name()))?);
        }
        Ok(())
    }

    /// Starts it unless it is alive, and waits until it is ready.
    pub async fn start(&self) -> Result<()> {
        self.spawn()?;
        let (client, start) =
            (Client::new(&self.url()).with_timeout(PROBE_TIMEOUT), Instant::now());
        while !client.get(self.recipe.ready_path).await.is_ok_and(|reply| reply.status == 200) {
            ensure!(self.pid().is_some(), "{} exited:\n{}", self.name(), self.last_words());
            if start.elapsed() > READY_WITHIN {
                bail!("{} did not become ready:\n{}", self.name(), self.last_words());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// From its next start it runs this build, as after an upgrade or a rollback.
    pub fn set_binary(&self, binary: impl Into<PathBuf>) {
        *self.binary.lock() = binary.into();
    }

    /// Kills it and starts it again.
    pub async fn restart(&self) -> Result<()> {
        self.kill().await;
        self.start().await
    }

    /// SIGKILL. Returns once it is gone.
    pub async fn kill(&self) {
        self.signal(Signal::KILL);
        self.exit().await;
    }

    /// SIGTERM, then SIGKILL if it takes too long. Returns once it is gone.
    pub async fn terminate(&self) {
        self.signal(Signal::TERM);
        self.resume();
        if tokio::time::timeout(STOP_WITHIN, self.exit()).await.is_err() {
            self.kill().await;
        }
    }

    /// SIGSTOP. Returns once it has stopped: on a busy machine, its threads can run on for tens of
    /// milliseconds after the signal is sent.
    pub fn pause(&self) {
        self.if_alive(|child| {
            let pid = Pid::from_child(child);
            rustix::process::kill_process(pid, Signal::STOP)?;
            let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            rustix::io::retry_on_intr(|| rustix::process::waitid(WaitId::Pid(pid), until))
        });
    }

    /// SIGCONT.
    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    /// Removes its [directory](Self::directory).
    pub fn wipe(&self) -> Result<()> {
        match std::fs::remove_dir_all(self.directory()) {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Read from `/proc`, so only on Linux.
    pub fn usage(&self) -> Result<Usage> {
        let pid = self.pid().with_context(|| format!("{} is not running", self.name()))?;
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
        // Some kernels are built without these counts.
        let io = std::fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
        parse_usage(&stat, &status, &io).context("unexpected text in /proc")
    }

    /// The end of its log.
    pub fn last_words(&self) -> String {
        let log = std::fs::read(self.log()).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(QUOTED_LINES)..].join("\n")
    }

    async fn exit(&self) {
        let pid = self.pid();
        while pid.is_some() && self.pid() == pid {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn signal(&self, signal: Signal) {
        self.if_alive(|child| rustix::process::kill_process(Pid::from_child(child), signal));
    }

    /// The child is not reaped during `action`, so its id cannot pass to another process.
    fn if_alive<T>(&self, action: impl FnOnce(&Child) -> T) -> Option<T> {
        let mut child = self.child.lock();
        child.as_mut().and_then(|child| is_alive(child).then(|| action(child)))
    }

    /// Runs another subcommand of its build to the end, with its environment.
    pub(crate) async fn run_tool(&self, arguments: &[&str]) -> Result<()> {
        let mut command = tokio::process::Command::from(self.bare_command());
        let output = command.args(arguments).kill_on_drop(true).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    fn bare_command(&self) -> Command {
        let mut command = Command::new(&*self.binary.lock());
        // The user's own cloud settings must not steer a local cluster to a real bucket.
        for (name, _) in std::env::vars_os() {
            let has_prefix = |prefix: &str| name.as_encoded_bytes().starts_with(prefix.as_bytes());
            if ["AWS_", "AZURE_", "GOOGLE_"].into_iter().any(has_prefix) {
                command.env_remove(name);
            }
        }
        command.envs(self.recipe.environment.iter().cloned());
        for (name, value) in &*self.variables.lock() {
            match value {
                Some(value) => command.env(name, value),
                None => command.env_remove(name),
            };
        }
        command
    }

    fn command(&self) -> Result<Command> {
        let log = std::fs::File::options().create(true).append(true).open(self.log())?;
        let mut command = self.bare_command();
        command.args(&self.recipe.arguments);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // Ctrl-C must reach only the launcher, which stops the nodes before their bucket.
        command.process_group(0);
        Ok(command)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(child) = self.child.get_mut() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

fn is_alive(child: &mut Child) -> bool {
    matches!(child.try_wait(), Ok(None))
}

fn parse_usage(stat: &str, status: &str, io: &str) -> Option<Usage> {
    // User and system time are the 12th and 13th fields after the command's name.
    let mut times = stat.rsplit_once(')')?.1.split_whitespace().skip(11);
    let ticks = times.next()?.parse::<u64>().ok()? + times.next()?.parse::<u64>().ok()?;
    let number = |text: &str, field: &str| {
        text.split_once(field)?.1.split_whitespace().next()?.parse::<u64>().ok()
    };
    Some(Usage {
        cpu: Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second()),
        resident_bytes: number(status, "VmRSS:")? << 10,
        peak_resident_bytes: number(status, "VmHWM:")? << 10,
        read_bytes: number(io, "\nread_bytes:").unwrap_or(0),
        written_bytes: number(io, "\nwrite_bytes:").unwrap_or(0),
    })
}

//! Starts children so that they die with this program, even if it is killed and they are paused.

use std::io;
use std::process::{Child, Command};
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};

/// Holds the launcher's process id, in a child's environment.
const LAUNCHER: &str = "FRESHET_LAUNCHER_PID";

type Order = (Command, SyncSender<io::Result<Child>>);

/// Linux ties a child to the thread that started it, so one thread that never ends starts all.
static ORDERS: LazyLock<SyncSender<Order>> = LazyLock::new(|| {
    let (orders, received) = sync_channel::<Order>(0);
    std::thread::spawn(move || {
        for (mut command, reply) in received {
            let _ = reply.send(command.spawn());
        }
    });
    orders
});

pub(crate) fn launch(mut command: Command) -> io::Result<Child> {
    command.env(LAUNCHER, std::process::id().to_string());
    let (reply, child) = sync_channel(1);
    ORDERS.send((command, reply)).map_err(|_| io::Error::other("the launcher has stopped"))?;
    child.recv().map_err(io::Error::other)?
}

/// The child's half, to be called first thing in `main`. It does nothing in a process that was
/// started some other way.
pub fn die_with_launcher() {
    let Ok(launcher) = std::env::var(LAUNCHER) else { return };
    #[cfg(target_os = "linux")]
    let _ = rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL));
    // The launcher may have died before the signal was asked for.
    if launcher != std::os::unix::process::parent_id().to_string() {
        std::process::exit(1);
    }
}

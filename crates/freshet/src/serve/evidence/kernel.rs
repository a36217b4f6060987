//! What Linux says of a process and of its machine. Elsewhere nothing is known.

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use serde::{Deserialize, Serialize};

/// Firmware that was never given a UUID of its own reports one of these.
const PLACEHOLDER_UUIDS: [&str; 2] =
    ["03000200-0400-0500-0006-000700080009", "00020003-0004-0005-0006-000700080009"];
/// A UUID with fewer different digits is a placeholder too, such as all zeros.
const MIN_DIFFERENT_DIGITS: usize = 6;

/// Tells one process from every other that has run since its machine booted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Process {
    /// The kernel's namespaces in which the next two are counted.
    namespaces: String,
    id: i32,
    /// In ticks since the boot. Ids are reused.
    started: u64,
}

/// What the kernel says of another process.
#[derive(Debug, PartialEq)]
pub(super) enum Sighting {
    /// It runs, or is paused.
    Exists,
    Ended,
    /// It is in another container, or hidden from this user.
    Unknown,
}

impl Process {
    pub(super) fn own() -> Option<Self> {
        // A `/proc` that was mounted for another namespace would show other processes under our ids.
        let id = std::fs::read_link("/proc/self").ok()?.to_str()?.parse().ok()?;
        (id == std::process::id()).then(|| Self::with_id(id))?
    }

    /// One in our own namespaces.
    pub(super) fn with_id(id: u32) -> Option<Self> {
        let ids = std::fs::read_link("/proc/self/ns/pid").ok()?;
        let time = std::fs::read_link("/proc/self/ns/time").unwrap_or_default();
        let (namespaces, id) =
            (format!("{} {}", ids.display(), time.display()), id.try_into().ok()?);
        Some(Self { namespaces, id, started: Status::of(id)?.started })
    }

    /// `other` must be of the same boot.
    pub(super) fn look_for(&self, other: &Self) -> Sighting {
        let id = Pid::from_raw(other.id.max(0)).filter(|_| self.namespaces == other.namespaces);
        let Some(id) = id else { return Sighting::Unknown };
        // This sends no signal. Absence from `/proc` would not do, since `hidepid` hides live processes.
        if test_kill_process(id) == Err(Errno::SRCH) {
            return Sighting::Ended;
        }
        match Status::of(other.id) {
            None => Sighting::Unknown,
            Some(it) if it.has_exited || it.started != other.started => Sighting::Ended,
            Some(_) => Sighting::Exists,
        }
    }
}

struct Status {
    started: u64,
    /// All its threads have ended, but its parent has not collected it.
    has_exited: bool,
}

impl Status {
    fn of(id: i32) -> Option<Self> {
        let text = std::fs::read_to_string(format!("/proc/{id}/stat")).ok()?;
        // These follow the command's name, which may itself hold spaces and brackets.
        let fields = Vec::from_iter(text.rsplit_once(") ")?.1.split(' '));
        let (state, threads, started) = (*fields.first()?, *fields.get(17)?, fields.get(19)?);
        Some(Self { started: started.parse().ok()?, has_exited: state == "Z" && threads == "1" })
    }
}

/// Random for each boot, and shared by a machine's containers.
pub(super) fn boot_id() -> Option<String> {
    read_uuid("/proc/sys/kernel/random/boot_id")
}

/// It outlasts a reboot. Most systems let only root read it.
pub(super) fn hardware_uuid() -> Option<String> {
    read_uuid("/sys/class/dmi/id/product_uuid")
}

fn read_uuid(path: &str) -> Option<String> {
    Some(std::fs::read_to_string(path).ok()?.trim().to_lowercase()).filter(|it| is_real_uuid(it))
}

fn is_real_uuid(text: &str) -> bool {
    let different_digits = "0123456789abcdef".chars().filter(|it| text.contains(*it)).count();
    different_digits >= MIN_DIFFERENT_DIGITS && !PLACEHOLDER_UUIDS.contains(&text)
}

#[cfg(target_os = "linux")]
#[cfg(test)]
mod tests {
    use rustix::process::{WaitId, WaitIdOptions, waitid};

    use super::*;

    #[test]
    fn a_process_has_ended_once_it_has_exited_even_if_nobody_has_collected_it() {
        let mut child = std::process::Command::new("sleep").arg("600").spawn().unwrap();
        let (own, other) = (Process::own().unwrap(), Process::with_id(child.id()).unwrap());
        let while_alive = own.look_for(&other);
        child.kill().unwrap();
        let leave_it = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(Pid::from_child(&child)), leave_it).unwrap();
        assert_eq!([while_alive, own.look_for(&other)], [Sighting::Exists, Sighting::Ended]);
        child.wait().unwrap();
        assert_eq!(own.look_for(&other), Sighting::Ended);
    }

    #[test]
    fn an_id_that_was_reused_shows_an_end_but_only_in_the_same_container() {
        let own = Process::own().unwrap();
        let earlier = Process { started: own.started - 1, ..own.clone() };
        assert_eq!(own.look_for(&earlier), Sighting::Ended);
        let elsewhere = Process { namespaces: "pid:[1]".into(), ..earlier };
        assert_eq!(own.look_for(&elsewhere), Sighting::Unknown);
        assert_eq!(own.look_for(&Process { id: -1, ..own.clone() }), Sighting::Unknown);
    }

    #[test]
    fn placeholders_are_not_taken_for_a_machines_uuid() {
        assert!(is_real_uuid("ec2e1916-9099-7caf-fd21-012345abcdef"));
        for text in ["", "00000000-0000-0000-0000-000000000000", PLACEHOLDER_UUIDS[0]] {
            assert!(!is_real_uuid(text), "{text}");
        }
    }
}

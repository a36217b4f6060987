//! How this process can tell that an evicted one has ended, and is not merely frozen.
//!
//! Each process puts its *place* in the roster. Others compare that with their own, and with what
//! their kernel says. docs/operating/failures.md lists what each kind of evidence assumes.

mod folder;
mod kernel;

use std::path::Path;
use std::time::Duration;

use freshet_cluster::{Evidence, Missing};
use serde::{Deserialize, Serialize};

use self::folder::Folder;
use self::kernel::{Process, Sighting};

/// Where a process runs. What is not known is absent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Place {
    boot: Option<String>,
    process: Option<Process>,
    hardware: Option<String>,
    /// Its token in its folder.
    folder: Option<u64>,
    /// Keeps the places of two processes apart, however little else is known of them.
    nonce: Option<u64>,
}

/// What the machine shows, and what the operator has promised.
#[derive(Debug, Default)]
pub(super) struct LocalEvidence {
    own: Place,
    folder: Option<Folder>,
    has_exclusive_name: bool,
    presume_dead_after: Option<Duration>,
}

impl LocalEvidence {
    /// Locks `folder` until this is dropped. If that fails, there is only less evidence.
    pub(super) fn gather(
        folder: Option<&Path>,
        has_exclusive_name: bool,
        presume_dead_after: Option<Duration>,
    ) -> Self {
        let warn = |error: &_| tracing::warn!(%error, "cannot lock its folder");
        let folder = folder.and_then(|path| Folder::lock(path).inspect_err(warn).ok());
        let own = Place {
            boot: kernel::boot_id(),
            process: Process::own(),
            hardware: kernel::hardware_uuid(),
            folder: folder.as_ref().map(Folder::own_token),
            nonce: Some(rand::random()),
        };
        Self { own, folder, has_exclusive_name, presume_dead_after }
    }

    /// The same for all processes and containers under one kernel.
    pub(super) fn machine(&self) -> Option<String> {
        self.own.boot.clone()
    }

    /// For the roster.
    pub(super) fn place(&self) -> Option<String> {
        serde_json::to_string(&self.own).ok()
    }

    fn shows_end(&self, theirs: &Place, is_earlier_namesake: bool) -> bool {
        match self.look_for(theirs) {
            Sighting::Ended => true,
            Sighting::Exists => false,
            Sighting::Unknown => {
                let folder = self.folder.as_ref().zip(theirs.folder);
                folder.is_some_and(|(folder, token)| folder.was_held_by(token))
                    || is_earlier_namesake && (self.has_exclusive_name || self.has_rebooted(theirs))
            }
        }
    }

    fn look_for(&self, theirs: &Place) -> Sighting {
        match (&self.own.process, &theirs.process, are_same(&self.own.boot, &theirs.boot)) {
            (Some(own), Some(other), Some(true)) => own.look_for(other),
            _ => Sighting::Unknown,
        }
    }

    fn has_rebooted(&self, theirs: &Place) -> bool {
        are_same(&self.own.hardware, &theirs.hardware) == Some(true)
            && are_same(&self.own.boot, &theirs.boot) == Some(false)
    }
}

/// `None` unless both are known.
fn are_same(one: &Option<String>, other: &Option<String>) -> Option<bool> {
    Some(one.as_ref()? == other.as_ref()?)
}

impl Evidence for LocalEvidence {
    fn has_ended(&self, missing: &Missing) -> bool {
        let place = missing.member.place.as_deref().and_then(|it| serde_json::from_str(it).ok());
        // It may have been cut off before we joined, and so may go by its own time.
        let is_past = |limit| missing.evicted_for >= limit;
        self.presume_dead_after.is_some_and(is_past)
            && missing.member.presumes_death_after.is_none_or(is_past)
            || self.shows_end(&place.unwrap_or_default(), missing.is_earlier_namesake)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn on(hardware: Option<&str>, boot: Option<&str>) -> Place {
        Place { hardware: hardware.map(Into::into), boot: boot.map(Into::into), ..Place::default() }
    }

    #[test]
    fn a_reboot_shows_only_to_a_namesake_on_the_same_hardware() {
        let evidence = LocalEvidence { own: on(Some("a"), Some("2")), ..Default::default() };
        assert!(evidence.shows_end(&on(Some("a"), Some("1")), true));
        assert!(!evidence.shows_end(&on(Some("a"), Some("1")), false));
        for theirs in [on(Some("a"), Some("2")), on(Some("b"), Some("1")), on(Some("a"), None)] {
            assert!(!evidence.shows_end(&theirs, true), "{theirs:?}");
        }
        let without_uuid = LocalEvidence { own: on(None, Some("2")), ..Default::default() };
        assert!(!without_uuid.shows_end(&on(None, Some("1")), true));
    }

    #[test]
    fn an_exclusive_name_ends_only_earlier_namesakes() {
        let evidence = LocalEvidence::gather(None, true, None);
        assert!(evidence.shows_end(&Place::default(), true));
        assert!(!evidence.shows_end(&Place::default(), false));
        assert!(!LocalEvidence::gather(None, false, None).shows_end(&Place::default(), true));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_process_that_exists_overrules_an_exclusive_name() {
        let evidence = LocalEvidence::gather(None, true, None);
        assert!(!evidence.shows_end(&evidence.own, true));
    }

    #[test]
    fn the_cache_folder_shows_the_end_of_a_process_in_another_container() {
        let path = tempfile::tempdir().unwrap();
        let token = folder::tests::release(Folder::lock(path.path()).unwrap());
        let evidence = LocalEvidence::gather(Some(path.path()), false, None);
        let holder = |token| Place { folder: Some(token), ..Place::default() };
        assert!(evidence.shows_end(&holder(token), false));
        assert!(!evidence.shows_end(&holder(!token), false));
    }
}

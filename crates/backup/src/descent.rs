//! Whether a head comes after the one that was backed up, or is from an old copy of the same bucket. No I/O.
//!
//! Such a copy has the same origins, and its counts can catch up. But it lacks the later [claims](freshet_storage::head::claims).

use freshet_storage::head::Head;
use freshet_storage::head::claims::Stamp;
use freshet_storage::position::Position;
use serde::{Deserialize, Serialize};

use crate::image::Image;

/// A place in one history of a namespace.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Place {
    /// The end of the log, in the epoch of the `claim`.
    end: Position,
    claim: Stamp,
    revision: u64,
}

impl Place {
    /// That of `head`, with the log of its `image`.
    pub fn of(head: &Head, image: Option<&Image>) -> Option<Self> {
        let after_log = image.and_then(|it| it.log.last()).map(|it| it.position.next());
        let end = after_log.into_iter().fold(head.position.max(head.epoch.start()), Position::max);
        Some(Self { end, claim: head.claims.stamp_of(end.epoch)?, revision: head.revision })
    }

    /// Whether `head` is known not to have passed here. An entry that `is_unsettled` may rightly have been given up.
    pub fn rules_out(self, head: &Head, present: Option<&Image>, is_unsettled: bool) -> bool {
        let is_short = match head.revision == self.revision {
            true => Self::of(head, present).is_some_and(|it| it.end < self.end),
            false => head.claims.rule_out(self.end),
        };
        head.revision < self.revision
            || head.claims.stamp_of(self.end.epoch).is_some_and(|it| it != self.claim)
            || is_short && !is_unsettled
    }
}

/// The same, as far as the `archived` image of a line with no [`Place`] shows it. `head` has that line's generation.
pub(crate) fn image_rules_out(
    archived: &Image,
    head: &Head,
    present: &Image,
    is_unsettled: bool,
) -> bool {
    let lacks_last_entry = archived.log.last().filter(|_| !is_unsettled).is_some_and(|last| {
        let ours = || {
            Image::new(
                &present.name,
                head,
                present.contents.clone(),
                &[(last.position, last.bytes)],
            )
        };
        last.position.epoch > head.epoch
            || head.claims.rule_out(last.position.next())
            || head.claims.stamp_of(last.position.epoch).is_some() && ours().log[0].id != last.id
    });
    lacks_last_entry
        || archived.contents.created_at != present.contents.created_at
        || present.is_unwritten_since(archived.contents.updated_at - 1)
}

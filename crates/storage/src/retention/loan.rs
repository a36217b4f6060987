//! Loans, by which a legal hold takes seconds at any size.
//!
//! The hold's head at first names its source's own segments, and copies them afterwards. Meanwhile a restore point
//! of the source keeps them. They are the only copy of acknowledged data, so no silence and no clock of the source's
//! ends that. Only the borrower's head does, by showing that it names none of them and never will. If the borrower
//! has been removed by hand, a purge of the source does.

use freshet_model::Name;
use serde::{Deserialize, Serialize};

use crate::age::Age;
use crate::position::{Epoch, Generation};

/// The terms on which one namespace may come to name another's segments.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loan {
    /// The namespace that may.
    pub borrower: Name,
    /// The [origin](crate::head::Head::origin) of its head, which changes if it is removed by hand.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<u64>,
    /// Only its owner of this epoch may take the loan up,
    pub epoch: Epoch,
    /// in a swap that ends this generation,
    pub generation: Generation,
    /// and before the namespace has this age.
    pub until: Age,
}

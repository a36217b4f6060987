//! The features that builds have had, oldest first.

use freshet_format::Feature;

/// The features that this build writes unconditionally. A process turns them on before it joins, so
/// no code asks whether they are.
pub const BASELINE: &[Feature] = &[COMPRESSED_LOG, CORRECTIONS, FORMAT_5, FORMAT_6, FORMAT_7];

/// Log entries may be compressed.
pub const COMPRESSED_LOG: Feature =
    Feature { name: "compressed-log", summary: "Compresses log entries that hold much text." };

/// Floors, named log entries and the other forms that `2dae3d4` would misread.
pub const CORRECTIONS: Feature = Feature {
    name: "corrections-1",
    summary: "Allows floors, and objects that name their namespace.",
};

/// The stored forms and messages that a build with only [`CORRECTIONS`] would misread.
pub const FORMAT_5: Feature = Feature {
    name: "format-5",
    summary: "Allows sponsors, and the newer forms of indexes, receipts and messages.",
};

/// The same for a build whose newest feature is [`FORMAT_5`].
pub const FORMAT_6: Feature = Feature {
    name: "format-6",
    summary: "Allows two copies of each log entry, and the newer forms of heads and messages.",
};

/// The same for a build whose newest feature is [`FORMAT_6`].
pub const FORMAT_7: Feature = Feature {
    name: "format-7",
    summary: "Allows the newer records of copies, restores and kept pasts.",
};

/// The same for a build whose newest feature is [`FORMAT_7`]. None of it is stored until this is on.
pub const FORMAT_8: Feature = Feature {
    name: "format-8",
    summary: "Allows tenants, nested JSON, models, bulk loads and polling for changes.",
};

/// What the last release would misread. None of it is stored until this is on, so that release's
/// cluster can be upgraded one process at a time, and rolled back.
pub const FORMAT_9: Feature = Feature {
    name: "format-9",
    summary: "Allows the stored forms and messages that are new in this release.",
};

//! Deliberate protocol bugs, which prove that the simulation and the history checker detect them.
//!
//! Without the `planted-faults` feature, [`is_fault_planted`] is the constant `false`. Turn the
//! feature on only to test a checker; crates/simulation/README.md has the commands.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedFault {
    SkippedSync,
    DuplicatePartial,
    DroppedPartial,
    StaleReplicaRead,
    MissingFence,
    NarrowFence,
    EarlyRelease,
    UncheckedRegistration,
    LateJoin,
    SkippedLeaseWait,
    LateMember,
    TrustedLogCopy,
    WrongVersion,
    GuessedOutcome,
    IgnoredVote,
}

#[cfg(not(feature = "planted-faults"))]
#[inline]
pub const fn is_fault_planted(_fault: PlantedFault) -> bool {
    false
}

#[cfg(feature = "planted-faults")]
pub use selection::is_fault_planted;

#[cfg(feature = "planted-faults")]
mod selection {
    use std::sync::LazyLock;

    use super::PlantedFault;

    const VARIABLE_NAME: &str = "CUTWISE_PLANTED_FAULT";
    const FAULT_NAMES: &[(&str, PlantedFault)] = &[
        ("skipped-sync", PlantedFault::SkippedSync),
        ("duplicate-partial", PlantedFault::DuplicatePartial),
        ("dropped-partial", PlantedFault::DroppedPartial),
        ("stale-replica-read", PlantedFault::StaleReplicaRead),
        ("missing-fence", PlantedFault::MissingFence),
        ("narrow-fence", PlantedFault::NarrowFence),
        ("early-release", PlantedFault::EarlyRelease),
        ("unchecked-registration", PlantedFault::UncheckedRegistration),
        ("late-join", PlantedFault::LateJoin),
        ("skipped-lease-wait", PlantedFault::SkippedLeaseWait),
        ("late-member", PlantedFault::LateMember),
        ("trusted-log-copy", PlantedFault::TrustedLogCopy),
        ("wrong-version", PlantedFault::WrongVersion),
        ("guessed-outcome", PlantedFault::GuessedOutcome),
        ("ignored-vote", PlantedFault::IgnoredVote),
    ];

    static PROCESS_FAULT: LazyLock<Option<PlantedFault>> = LazyLock::new(|| {
        let value = std::env::var(VARIABLE_NAME).ok()?;
        let (_, fault) = FAULT_NAMES.iter().find(|(name, _)| *name == value).unwrap_or_else(|| {
            panic!(
                "{VARIABLE_NAME} is {value:?}, expected one of {:?}",
                Vec::from_iter(FAULT_NAMES.iter().map(|pair| pair.0))
            )
        });
        Some(*fault)
    });

    /// Returns whether `CUTWISE_PLANTED_FAULT` selects `fault`.
    pub fn is_fault_planted(fault: PlantedFault) -> bool {
        *PROCESS_FAULT == Some(fault)
    }
}

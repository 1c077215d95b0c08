//! A founder's part in a [`Restart`]: its files, and what it is told.

use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use anyhow::{Context, ensure};
use tollgate_engine::{Ceremony, Founded, Founding};
use tollgate_protocol::{EraProof, MissingApprovals, SecretKey, Witnesses, codec};
use tollgate_validator::{Declaration, Handover, LifecycleFile, Restart};

/// Reads and checks a handover file.
pub fn read(file: &Path, witnesses: Witnesses) -> anyhow::Result<Restart> {
    let open = || {
        let mut rest = BufReader::new(File::open(file)?);
        anyhow::Ok((Handover::read(&mut rest)?, rest))
    };
    let (handover, rest) = open().with_context(|| format!("cannot read {}", file.display()))?;
    Restart::new(&handover, rest, witnesses).with_context(|| {
        format!("{} is damaged or false; copy it from another survivor", file.display())
    })
}

/// What this founder says of the handover, unless it is a newcomer. It fails if a survivor has not exported that one.
pub fn own_declaration(
    restart: &Restart,
    lifecycle: &LifecycleFile,
) -> anyhow::Result<Option<Declaration>> {
    let record = lifecycle.load()?;
    ensure!(
        record.may_take(restart.handover()),
        "the plan's handover is not the one that this validator exported since it last ran, and may be false; export \
         again from the same backup and witnesses' files as the others. Only if this validator has nothing to export \
         from, delete {}",
        lifecycle.path().display()
    );
    ensure!(
        !record.has_restarted(),
        "this validator has already been started on an earlier ceremony's files, and witnesses and nodes that follow that \
         restart would not follow a rival; keep those files in its configuration, and take the runbook's steps again from \
         the witnesses' export. Only if no witness was ever started with them, export again with the old configuration"
    );
    Ok(record.export().map(|own| own.declaration.clone()))
}

/// Has a survivor tell the others of any loss that it knows of, and approve the era if it accepts that of all.
pub fn join(
    ceremony: Ceremony,
    restart: Restart,
    own: Declaration,
    identity: SecretKey,
) -> Ceremony {
    let remark = codec::encode(&own);
    let approve = move |founding: &Founding, remarks: &[Vec<u8>]| {
        let approval = restart.approve(&restart.era(founding, remarks), &own, &identity);
        approval.map(Some).map_err(|refusal| refusal.to_string())
    };
    ceremony.approving(remark, Box::new(approve))
}

/// The eras for the new network file, and what the founders must do for nodes to follow.
pub fn conclude(restart: &Restart, founded: &Founded) -> (Vec<EraProof>, String) {
    let era = restart.era(&founded.founding, &founded.remarks);
    let proof = EraProof { era, certificate: None, approvals: founded.approvals.clone() };
    let mut advice = match proof.missing_approvals(restart.network().id(), &restart.network().newest_era()) {
        MissingApprovals { members: 1.., .. } => {
            "Too few of the last validators took part for nodes to follow by themselves, so give the first to every other node too.".to_owned()
        }
        MissingApprovals { witnesses: count @ 1.., .. } => format!(
            "Give the first to the witnesses too. Once {count} of the last ones have started with it, other nodes follow by themselves."
        ),
        _ => "Other nodes follow by themselves.".to_owned(),
    };
    let last = restart.network().newest_era().witnesses.clone();
    if !last.is_empty() && proof.era.restart.is_some_and(|restart| restart.lost.is_none()) {
        advice += &format!(
            "\nThe new log begins once {} of the last witnesses run with that file, even if the plan names others.",
            last.quorum()
        );
    }
    if let Some(lost) = proof.era.restart.and_then(|restart| restart.lost) {
        advice += &format!("\n{}", lost.describe(&proof.era.start));
    }
    let mut eras = restart.network().saved_eras().proofs;
    eras.push(proof);
    (eras, advice)
}

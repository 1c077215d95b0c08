//! What a restart adds to the ceremony: the era that it begins, and the survivors' approvals of that.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_engine::{Ceremony, Founded, Founding};
use tollgate_platform::files::{self, FileError, Problem};
use tollgate_protocol::{
    self as protocol, Digest, Era, EraProof, Genesis, Loss, MissingApprovals, Network, Remembered,
    SecretKey, Witnesses, codec,
};
use tollgate_validator::{Handover, had_to_choose_witnesses};

const DECLARATION_FORMAT: u32 = 3;

/// What a survivor says of its export. A newcomer's remark is empty.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Declaration {
    /// Set if it accepts a loss, to any certificates that show one.
    pub loss: Option<Remembered>,
    /// A disk that was emptied, and has neither voted nor heard the witnesses since, is only a copy of another survivor's.
    pub has_voted: bool,
    /// Its files name no witnesses. The handover cannot show that, since era 0 does not name the founders' choice.
    pub names_no_witnesses: bool,
}

#[derive(Clone)]
pub struct Restart {
    /// As it stopped.
    network: Network,
    handover: Digest,
    /// With stand-ins for its keys and members.
    draft: Era,
}

impl Declaration {
    /// What an earlier release's note amounts to.
    fn older(loss: Option<Remembered>, has_voted: bool) -> Self {
        Self { loss, has_voted, names_no_witnesses: false }
    }
}

/// Notes beside a validator's key whether its operator accepts a loss with this export, and what shows that loss.
pub fn note_declaration(key: &Path, handover: Digest, shown: Declaration) -> Result<(), FileError> {
    files::save(&declaration_note(key), DECLARATION_FORMAT, &(handover, shown))
}

/// Makes what was noted of an export hold for the handover that it was converted to.
pub fn carry_declaration(key: &Path, export: Digest, handover: Digest) -> Result<(), FileError> {
    match load_declaration(key)? {
        Some((of, declared)) if of == export => note_declaration(key, handover, declared),
        _ => Ok(()),
    }
}

fn load_declaration(key: &Path) -> Result<Option<(Digest, Declaration)>, FileError> {
    let note = declaration_note(key);
    match files::load(&note, DECLARATION_FORMAT) {
        Err(FileError { problem: Problem::Format { found: 1, .. }, .. }) => {
            let older = files::load(&note, 1)?;
            Ok(older.map(|(handover, loss)| (handover, Declaration::older(loss, true))))
        }
        Err(FileError { problem: Problem::Format { found: 2, .. }, .. }) => {
            let older = files::load(&note, 2)?;
            Ok(older
                .map(|(handover, loss, has_voted)| (handover, Declaration::older(loss, has_voted))))
        }
        loaded => loaded,
    }
}

fn declaration_note(key: &Path) -> PathBuf {
    key.with_added_extension("declared")
}

impl Restart {
    /// Founders compare only a handover's head, so each checks that its validator could start from the rest.
    pub fn read(file: &Path, witnesses: Witnesses) -> anyhow::Result<Self> {
        let open = || {
            let mut rest = BufReader::new(File::open(file)?);
            anyhow::Ok((Handover::read(&mut rest)?, rest))
        };
        let (handover, rest) = open().with_context(|| format!("cannot read {}", file.display()))?;
        let check = || {
            let network = handover.network()?;
            let draft = Era { witnesses, ..handover.successor(&network, rest)? };
            anyhow::Ok(Self { network, handover: handover.digest(), draft })
        };
        check().with_context(|| {
            format!("{} is damaged or false; copy it from another survivor", file.display())
        })
    }

    pub fn genesis(&self) -> &Genesis {
        self.network.genesis()
    }

    /// Whether the stopped network's founders chose to have no witnesses, and it has none, as far as this founder
    /// can tell. A ceremony takes every founder, so one survivor that knows better is enough.
    pub fn has_opted_out(&self, key: &Path) -> Result<bool, FileError> {
        let own = load_declaration(key)?.filter(|(of, _)| *of == self.handover);
        Ok(had_to_choose_witnesses(self.genesis())
            && self.network.newest_era().witnesses.is_empty()
            && own.is_none_or(|(_, declared)| declared.names_no_witnesses))
    }

    pub fn handover(&self) -> Digest {
        self.handover
    }

    pub fn draft(&self) -> &Era {
        &self.draft
    }

    /// Has a survivor tell the others of any loss that it knows of, and approve the era if it accepts that of all.
    pub fn join(
        &self,
        ceremony: Ceremony,
        identity: SecretKey,
        key: &Path,
    ) -> anyhow::Result<Ceremony> {
        if super::last_export(key)? != Some(self.handover) {
            return Ok(ceremony);
        }
        let noted = load_declaration(key)?.filter(|(of, _)| *of == self.handover);
        let declared = noted.map_or(Declaration::older(None, true), |(_, declared)| declared);
        let remark = codec::encode(&declared);
        let this = self.clone();
        let approve = move |founding: &Founding, remarks: &[Vec<u8>]| {
            let era = this.era(founding, remarks);
            match era.restart.and_then(|restart| restart.lost) {
                Some(lost) if declared.loss.is_none() && !lost.is_certain(&era.start) => Err(
                    "too few of the last validators vouch for the handover, or one has declared a loss, so it may lack \
                     confirmed payments; find the disks of over a third of them, or, if those are lost, export again \
                     with --declare-loss".to_owned()
                ),
                Some(lost) if declared.loss.is_none() => Err(format!(
                    "the handover ends at block {}, and the network has certified block {}; find a later disk, or, if \
                     every one is lost, export again with --declare-loss",
                    era.start.height, lost.height
                )),
                _ => Ok(Some(era.approve(this.network.id(), &identity))),
            }
        };
        Ok(ceremony.approving(remark, Box::new(approve)))
    }

    /// The eras for the new network file, and what the founders must do for nodes to follow.
    pub fn conclude(&self, founded: &Founded) -> (Vec<EraProof>, String) {
        let era = self.era(&founded.founding, &founded.remarks);
        let proof = EraProof { era, certificate: None, approvals: founded.approvals.clone() };
        let mut advice = match proof.missing_approvals(self.network.id(), &self.network.newest_era()) {
            MissingApprovals { members: 1.., .. } => {
                "Too few of the last validators took part for nodes to follow by themselves, so give the first to every other node too.".to_owned()
            }
            MissingApprovals { witnesses: count @ 1.., .. } => format!(
                "Give the first to the witnesses too. Once {count} of the last ones have started with it, other nodes follow by themselves."
            ),
            _ => "Other nodes follow by themselves.".to_owned(),
        };
        if let Some(lost) = proof.era.restart.and_then(|restart| restart.lost) {
            advice += &format!("\n{}", lost.describe(&proof.era.start));
        }
        let mut eras = self.network.saved_eras().proofs;
        eras.push(proof);
        (eras, advice)
    }

    fn era(&self, founding: &Founding, remarks: &[Vec<u8>]) -> Era {
        let last = self.network.newest_era();
        let mut survivors = 0;
        let mut declared = Vec::new();
        for (founder, remark) in founding.validators().iter().zip(remarks) {
            if let Ok(declaration) = codec::decode::<Declaration>(remark, remark.len()) {
                survivors += usize::from(declaration.has_voted && last.members.contains(founder));
                declared.extend(declaration.loss);
            }
        }
        // Only over a third of the disks are sure to include one that has every certified block.
        let is_in_doubt = survivors <= last.max_liars() || !declared.is_empty();
        let shown = |shown: Remembered| shown.verify(&self.network).ok()?.as_loss();
        let known = self.draft.restart.and_then(|restart| restart.lost);
        let start = &self.draft.start;
        let losses = declared.into_iter().filter_map(shown).chain(known);
        let lost = losses.filter(|lost| lost.is_certain(start)).max();
        let lost = lost.or(is_in_doubt.then(|| Loss::unknown(start)));
        Era {
            key: founding.key(),
            mint: founding.mint(),
            members: founding.validators(),
            restart: Some(protocol::Restart { handover: self.handover, lost }),
            ..self.draft.clone()
        }
    }
}

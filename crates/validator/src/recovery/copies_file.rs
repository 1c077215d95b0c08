//! Reads the files that `tollgate witness export-copies` writes, and judges a replay by the heads in them.
//!
//! A block was confirmed only if a quorum of witnesses cosigned it, and any two quorums share an honest witness. So a
//! replay has every confirmed block if it has passed the final heads of a quorum. That takes no timer and no clock.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufReader, Read, Seek, SeekFrom};

use tollgate_protocol::{
    Ancestry, Certified, CopiesHeader, FiledCopy, Head, Network, NetworkId, SecretKey, Timestamp,
    WitnessId, Witnesses,
};

use crate::recovery::export::{ExportError, Shortfall};
use crate::recovery::testimony::{Memory, Tally};
use crate::storage::secrets;

trait Source: Read + Seek + Send {}
impl<T: Read + Seek + Send> Source for T {}

/// One witness's file.
pub struct CopiesFile {
    name: String,
    header: CopiesHeader,
    source: BufReader<Box<dyn Source>>,
    first_copy: u64,
}

/// The final heads that witnesses have of the present log.
#[derive(Default)]
pub struct FinalHeads {
    said: BTreeMap<WitnessId, Memory>,
    heads: BTreeMap<WitnessId, Certified<Head>>,
}

/// What a replay has come to.
pub struct Reached {
    /// The height of the certified state that it began from.
    pub base: u64,
    /// Whether the `witnesses` were appointed by then, and so have cosigned that state.
    pub is_base_theirs: bool,
    /// Those of the [`FinalHeads`] that it has passed.
    pub passed: BTreeSet<(u64, tollgate_protocol::Digest)>,
    pub height: u64,
    pub time: Timestamp,
    /// Who must cosign the next block.
    pub witnesses: Witnesses,
}

impl CopiesFile {
    /// Reads the start of a file. Messages call it `name`.
    pub fn open(
        name: String,
        source: impl Read + Seek + Send + 'static,
    ) -> Result<Self, ExportError> {
        let mut source = BufReader::new(Box::new(source) as Box<dyn Source>);
        let mut read =
            || io::Result::Ok((CopiesHeader::read(&mut source)?, source.stream_position()?));
        match read() {
            Ok((header, first_copy)) => Ok(Self { name, header, source, first_copy }),
            Err(_) => Err(ExportError::NotCopies(name)),
        }
    }

    /// The key to a log's copies, if this validator has left it with the witness.
    pub(super) fn key(&self, identity: &SecretKey, log: NetworkId) -> Option<[u8; 32]> {
        let mut keys = self.header.keys.iter();
        let (.., sealed) = keys.find(|(of, owner, _)| (*of, *owner) == (log, identity.id()))?;
        secrets::open_copy_key(identity, log, sealed)
    }

    /// What members of the `next` log have left as the key to the log before it. A lying one may have left a false key.
    pub(super) fn ended_keys(
        &self,
        next: NetworkId,
        next_key: [u8; 32],
    ) -> impl Iterator<Item = [u8; 32]> {
        let of_next = self.header.keys.iter().filter(move |(log, ..)| *log == next);
        of_next.filter_map(move |(.., sealed)| secrets::open_ended_key(next_key, sealed))
    }

    /// Its copies of a log, oldest first. They end early if the file is damaged, and another may have the rest.
    pub(super) fn copies(&mut self, log: NetworkId) -> impl Iterator<Item = FiledCopy> {
        let Self { name, source, first_copy, .. } = self;
        let mut rewound = Some(source.seek(SeekFrom::Start(*first_copy)).map(drop));
        let all = std::iter::from_fn(move || {
            let copy = rewound.take().unwrap_or(Ok(())).and_then(|()| FiledCopy::read(source));
            let warn =
                |error: &_| tracing::warn!("{name} is damaged, cut short or unreadable: {error}");
            copy.inspect_err(warn).ok()?
        });
        all.skip_while(move |copy| copy.log != log).take_while(move |copy| copy.log == log).fuse()
    }
}

impl FinalHeads {
    /// Checks each file's signature, and has the network follow the eras in it. A witness that stayed on an earlier log
    /// has no say, but its copies still serve.
    pub fn of(network: &Network, files: &[CopiesFile]) -> Result<Self, ExportError> {
        let mut heads = Self::default();
        for CopiesFile { name, header, .. } in files {
            let last = header.last.verify(network.id());
            let last = last.or(Err(ExportError::NotCopies(name.clone())))?;
            if network.succeeds(last.log) {
                tracing::warn!("{name} is of an earlier log, so it says nothing of this one");
                continue;
            } else if last.log != network.log() {
                return Err(ExportError::LaterLog(name.clone()));
            }
            let same_log = header.eras.iter().filter(|proof| proof.era.restart.is_none());
            network.follow(&Vec::from_iter(same_log.cloned()));
            let is_genuine = |head: &Certified<Head>| {
                head.era() >= network.origin().number && head.verify_in_own_era(network).is_ok()
            };
            if !last.head.as_ref().is_none_or(is_genuine) {
                return Err(ExportError::NotCopies(name.clone()));
            }
            heads.add(header.last.signer(), last.head.clone(), last.has_forgotten);
        }
        Ok(heads)
    }

    /// Keeps the highest that a witness has given.
    fn add(&mut self, witness: WitnessId, head: Option<Certified<Head>>, has_forgotten: bool) {
        let height = head.as_ref().map_or(0, |head| head.unverified().height());
        let memory = if has_forgotten { Memory::Lost } else { Memory::UpTo(height) };
        if self.said.get(&witness) < Some(&memory) {
            self.said.insert(witness, memory);
            self.heads.extend(head.map(|head| (witness, head)));
        }
    }

    pub fn highest(&self) -> Option<&Certified<Head>> {
        self.heads.values().max_by_key(|head| head.unverified().height())
    }

    pub fn has(&self, ancestry: Ancestry) -> bool {
        self.heads().any(|head| head.ancestry == ancestry)
    }

    /// Why a replay may lack confirmed blocks, unless it has them all.
    pub fn shortfall(&self, reached: &Reached) -> Option<Shortfall> {
        let Reached { base, is_base_theirs, passed, height, time, witnesses } = reached;
        let is_passed = |head: &Head| passed.contains(&(head.height(), head.ancestry.chain));
        let tally = Tally::new(witnesses, &self.said, if *is_base_theirs { *base } else { 0 });
        let vouches = |witness: &WitnessId| {
            let head = self.heads.get(witness).map(Certified::unverified);
            tally.knowing.get(witness).is_some_and(|at| at <= base || head.is_some_and(is_passed))
        };
        let count = witnesses.iter().filter(vouches).count();
        let has_quorum = tally.suffices(count);
        // Other witnesses may have been appointed in the blocks that are lacking.
        let is_unexplained = |head: &&Head| {
            head.height() > *height
                && (!has_quorum || (head.witnesses != *witnesses && head.time > *time))
        };
        if let Some(ahead) = self.heads().filter(is_unexplained).map(Head::height).max() {
            Some(Shortfall::Copies { lacking: height + 1, cosigned: ahead })
        } else if witnesses.is_empty() {
            Some(Shortfall::NoWitnesses)
        } else if *base > 0
            && passed.is_empty()
            && (has_quorum || self.heads.len() >= witnesses.quorum())
        {
            // A quorum cosigned the base, so these files are older than it.
            Some(Shortfall::OldCopies(*base))
        } else if !has_quorum && !tally.forgetful.is_empty() {
            Some(Shortfall::Forgotten(tally.forgetful.into_iter().collect()))
        } else if !has_quorum {
            let absent = Vec::from_iter(witnesses.iter().filter(|witness| !vouches(witness)));
            Some(Shortfall::Witnesses { more: witnesses.quorum() - count, absent })
        } else {
            None
        }
    }

    fn heads(&self) -> impl Iterator<Item = &Head> {
        self.heads.values().map(Certified::unverified)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Digest;
    use tollgate_protocol::testing::Authority;

    use super::*;

    const TRUE: u8 = 1;
    const DROPPED: u8 = 2;

    fn ids(numbers: std::ops::Range<u8>) -> Witnesses {
        let ids = numbers.map(|number| SecretKey::from_seed([number; 32]).id());
        Vec::from_iter(ids).try_into().unwrap()
    }

    fn head(height: u64, branch: u8, witnesses: Witnesses) -> Option<Certified<Head>> {
        let ancestry = Ancestry { height, chain: Digest([branch; 32]) };
        let time = Timestamp(if branch == TRUE { height } else { 0 });
        Some(Authority::default().certify(Head { ancestry, time, settled: None, witnesses }))
    }

    /// Of a replay of the true branch from block 10 to block 20, given the first witnesses' heads.
    fn shortfall(of_first: &[(u64, u8)], other: Option<Certified<Head>>) -> Option<Shortfall> {
        let witnesses = ids(0..4);
        let own = |&(height, branch)| head(height, branch, ids(0..4)).filter(|_| height > 0);
        let mut heads = FinalHeads::default();
        let own = witnesses.iter().zip(of_first.iter().map(own));
        for (witness, head) in own.chain(ids(4..5).iter().zip([other])) {
            heads.add(witness, head, false);
        }
        let passed = (10..=20).map(|height| Ancestry { height, chain: Digest([TRUE; 32]) });
        let passed = passed.filter(|it| heads.has(*it)).map(|it| (it.height, it.chain)).collect();
        heads.shortfall(&Reached {
            base: 10,
            is_base_theirs: true,
            passed,
            height: 20,
            time: Timestamp(20),
            witnesses,
        })
    }

    #[test]
    fn a_replay_is_whole_only_once_it_has_passed_the_heads_of_a_quorum() {
        let lacks = |heads: &[(u64, u8)]| shortfall(heads, None);
        assert!(lacks(&[(20, TRUE), (19, TRUE), (3, TRUE)]).is_none());
        assert!(lacks(&[(20, TRUE), (20, TRUE), (0, TRUE), (25, DROPPED)]).is_none());
        assert!(matches!(lacks(&[(20, TRUE); 2]), Some(Shortfall::Witnesses { more: 1, .. })));
        assert!(matches!(
            lacks(&[(20, TRUE), (20, TRUE), (15, DROPPED)]),
            Some(Shortfall::Witnesses { more: 1, .. })
        ));
        assert!(matches!(
            lacks(&[(20, TRUE), (20, TRUE), (21, TRUE), (21, TRUE)]),
            Some(Shortfall::Copies { lacking: 21, cosigned: 21 })
        ));
    }

    #[test]
    fn files_from_before_the_backup_and_a_later_list_of_witnesses_are_noticed() {
        assert!(matches!(shortfall(&[(9, TRUE); 4], None), Some(Shortfall::OldCopies(10))));
        let successor = head(30, TRUE, ids(4..8));
        assert!(matches!(shortfall(&[(20, TRUE); 4], successor), Some(Shortfall::Copies { .. })));
    }
}

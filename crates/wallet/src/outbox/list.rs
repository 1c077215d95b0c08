//! Lists of transfers. Each line's request id follows from the whole list, how often it has been run, and the line's
//! place. So a run that was cut short is finished by giving the same list again. An edited list takes over that
//! run's payments, provided that it still has a line for each.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tollgate_protocol::{AccountId, Amount, Timestamp};

use super::{DAY_MS, Entry, Event, Outbox, Outcome, RequestId};
use crate::error::PaymentError;

/// One line of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// Its number in the file.
    pub line: usize,
    /// Who is paid.
    pub to: AccountId,
    /// How much.
    pub amount: Amount,
}

/// One run of a list.
#[derive(Debug)]
pub struct Run {
    /// How many runs of the same list came before it.
    pub number: u32,
    /// One for each line.
    pub requests: Vec<RequestId>,
    /// The amounts of the lines that have not been paid.
    pub unpaid: Vec<Amount>,
    /// The lines that have no transaction which ran or may run.
    pub(crate) unsigned: Vec<Transfer>,
    /// Those of them that repeat a payment which the history lacks.
    pub(crate) repeats: Vec<Transfer>,
}

impl Run {
    /// Whether it may pay what the history does not know to be paid. A history that was restored to the middle of a
    /// run lacks the rest of that same run, so there even `again` does not allow it.
    pub(crate) fn may_repeat(&self, again: bool) -> bool {
        self.unsigned.is_empty() || again && !self.is_resumed()
    }

    fn is_resumed(&self) -> bool {
        self.unsigned.len() < self.requests.len()
    }

    /// Refuses its repeats, unless it [may make them](Self::may_repeat).
    pub(crate) fn check_repeats(&self, again: bool) -> Result<(), PaymentError> {
        if self.repeats.is_empty() || self.may_repeat(again) {
            return Ok(());
        }
        let advice = match self.is_resumed() {
            true => {
                "remove them to finish this list, and send them afterwards if they are to be paid twice"
            }
            false => "remove them, or add --again to pay them twice",
        };
        let sent = BTreeSet::from_iter(self.repeats.iter().map(|line| line.line));
        let terms = BTreeSet::from_iter(self.repeats.iter().map(|line| (line.to, line.amount)));
        let equal = self.unsigned.iter().filter(|line| terms.contains(&(line.to, line.amount)));
        let unsent = &BTreeSet::from_iter(equal.map(|line| line.line)) - &sent;
        Err(PaymentError::MayRepeat(format!(
            "these lines were already sent from another copy of this key, or before it was restored: {}; {advice}{}",
            numbers(&sent),
            advice_to_keep(&unsent)
        )))
    }
}

impl Outbox {
    /// The run that pays these lines: `begun` if one is given, or else the last if it is unfinished, or a new one.
    /// A transfer cannot be taken back, so lines that were paid lately are refused unless they are wanted `again`.
    pub fn handle_list(
        &mut self,
        lines: &[Transfer],
        again: bool,
        begun: Option<u32>,
        now: Timestamp,
    ) -> Result<Run, PaymentError> {
        let payments: Vec<_> = lines.iter().map(|line| (line.to, line.amount)).collect();
        let list = RequestId::of("list", &payments).0;
        let request = |run: u32, place: usize| RequestId::of("line", &(list, run, place as u64));
        let requests = |run| Vec::from_iter((0..lines.len()).map(|place| request(run, place)));
        let runs = (0..).take_while(|run| self.get(request(*run, 0)).is_some()).count() as u32;
        let is_recent = |entry: &Entry| now.ms_since(entry.time) <= DAY_MS;

        let last = runs.checked_sub(1).map(requests).unwrap_or_default();
        let of_last = || last.iter().filter_map(|request| self.get(*request));
        let mut is_unfinished = of_last().filter(|entry| is_over(entry)).count() < last.len();
        if is_unfinished && begun.is_none() {
            let of_list = BTreeSet::from_iter((0..runs).flat_map(requests));
            if self.is_finished_by_others(lines, &last, &of_list) {
                self.end_run(lines, &last, again)?;
                is_unfinished = false;
            }
        }
        let number = begun.unwrap_or(runs - u32::from(is_unfinished));
        let requests = requests(number);
        self.take_over_runs(lines, &requests);
        self.check_resumption(lines, &requests, again, now)?;
        let is_paid = |request| self.get(request).is_some_and(|it| it.outcome == Outcome::Done);
        let unpaid = lines.iter().zip(&requests).filter(|(_, request)| !is_paid(**request));
        let unpaid: Vec<_> = unpaid.map(|(line, _)| *line).collect();

        let own = BTreeSet::from_iter(&requests);
        let earlier = || self.entries().filter(|it| is_recent(it) || self.is_cut_short(it));
        let others = || earlier().filter(|entry| !own.contains(&entry.request));
        // The `--again` of a command that was cut short was not meant for what that same command paid.
        let counts =
            |entry: &&Entry| !again || self.is_cut_short(entry) && !entry.was_just_asked_about(now);
        if !Matches::of(&unpaid, others().filter(counts)).payments.is_empty() {
            let matches = Matches::of(lines, earlier());
            let is_all_recent = matches.payments.iter().all(|entry| is_recent(entry));
            let reason = matches.reason(is_all_recent);
            let named =
                matches.payments.iter().filter(|it| it.is_unreported && !self.is_awaited(it));
            let cut_short = Matches::of(
                lines,
                others().filter(|it| self.is_cut_short(it) && !it.was_just_asked_about(now)),
            );
            for id in Vec::from_iter(named.chain(&cut_short.payments).map(|entry| entry.id)) {
                self.change(id, |entry| entry.ask_about(now));
            }
            return Err(PaymentError::MayRepeat(reason));
        }
        // A question about one line comes before any other is paid.
        let abandoned =
            self.abandoned().filter(|it| !it.was_mentioned && !own.contains(&it.request));
        let doubtful = Vec::from_iter(abandoned).into_iter().find_map(|entry| {
            let is_equal =
                |it: &&Transfer| entry.event == Event::Sent { amount: it.amount, to: it.to };
            Some((entry.id, entry.doubt(now)?, unpaid.iter().find(is_equal)?.line))
        });
        if let Some((id, doubt, line)) = doubtful {
            self.change(id, |entry| entry.ask_about(now));
            return Err(PaymentError::MayRepeat(format!("of line {line}: {doubt}")));
        }
        let is_signed =
            |request| self.get(request).is_some_and(|it| it.outcome != Outcome::NotDone);
        let unsigned = lines.iter().zip(&requests).filter(|(_, request)| !is_signed(**request));
        let unsigned = unsigned.map(|(line, _)| *line).collect();
        Ok(Run {
            number,
            requests,
            unpaid: unpaid.iter().map(|line| line.amount).collect(),
            unsigned,
            repeats: Vec::new(),
        })
    }

    /// Asks before a run goes on if one of its lines is in doubt, or if it is so old that a new run may be meant.
    fn check_resumption(
        &mut self,
        lines: &[Transfer],
        requests: &[RequestId],
        again: bool,
        now: Timestamp,
    ) -> Result<(), PaymentError> {
        let mut sent = BTreeMap::new();
        let mut doubtful = BTreeMap::new();
        let mut must_ask = false;
        for (line, request) in lines.iter().zip(requests) {
            let Some(entry) = self.get(*request) else { continue };
            if entry.outcome == Outcome::Done {
                sent.insert(line.line, entry.id);
                must_ask |= !entry.was_just_asked_about(now) && now.ms_since(entry.time) > DAY_MS;
            } else if entry.outcome == Outcome::Unknown {
                doubtful.insert(line.line, entry.id);
                must_ask |= !entry.was_just_asked_about(now) || !again;
            }
        }
        if !must_ask {
            for id in doubtful.into_values() {
                self.change(id, |entry| {
                    entry.request = RequestId(id);
                    entry.list_end = None;
                    entry.is_unreported = false;
                });
            }
            return Ok(());
        }
        for id in sent.values().chain(doubtful.values()) {
            self.change(*id, |entry| entry.ask_about(now));
        }
        let mut reasons = Vec::new();
        if !sent.is_empty() {
            let how = if doubtful.is_empty() { "again" } else { "with --again" };
            reasons.push(format!(
                "these lines were already sent before this list was cut short: {}; run this {how} to pay only the \
                 others, and send these afterwards if they are to be paid twice",
                numbers(sent.keys())
            ));
        }
        if !doubtful.is_empty() {
            reasons.push(doubt_about(doubtful.keys()));
        }
        Err(PaymentError::MayRepeat(reasons.join(". Also, ")))
    }

    /// Whether a run has unpaid lines, and payments that are of no run of its list have since made up for each.
    fn is_finished_by_others(
        &self,
        lines: &[Transfer],
        run: &[RequestId],
        of_list: &BTreeSet<RequestId>,
    ) -> bool {
        let paid = |request| self.get(request).filter(|entry| entry.outcome == Outcome::Done);
        let Some(start) = run.first().copied().and_then(paid) else { return false };
        let unpaid = lines.iter().zip(run).filter(|(_, request)| paid(**request).is_none());
        let unpaid = Vec::from_iter(unpaid.map(|(line, _)| *line));
        let later = self.entries().filter(|entry| {
            is_over(entry) && entry.time >= start.time && !of_list.contains(&entry.request)
        });
        !unpaid.is_empty() && Matches::of(&unpaid, later).sent.len() == unpaid.len()
    }

    /// Makes such a run's payments ordinary ones. Since a resumption may be meant, it refuses the first time, and
    /// whenever the list is not wanted `again`.
    fn end_run(
        &mut self,
        lines: &[Transfer],
        run: &[RequestId],
        again: bool,
    ) -> Result<(), PaymentError> {
        let mut sent = BTreeSet::new();
        let mut must_ask = !again;
        for (line, request) in lines.iter().zip(run) {
            let entry = self.get(*request).filter(|entry| entry.outcome == Outcome::Done);
            if let Some(entry) = entry {
                must_ask |= entry.list_end.is_some();
                sent.insert(line.line);
                self.change(entry.id, |entry| {
                    entry.list_end = None;
                    entry.is_unreported = false;
                });
            }
        }
        // The line that was under way may have answered another request, and still names this run.
        let of_run = self.entries().filter(|entry| entry.list_end.as_ref() == run.last());
        for id in Vec::from_iter(of_run.map(|entry| entry.id)) {
            self.change(id, |entry| entry.list_end = None);
        }
        if !must_ask {
            return Ok(());
        }
        Err(PaymentError::MayRepeat(format!(
            "these lines were already sent before this list was cut short: {}; the others have had equal \
             payments since. With --again every line is paid again, so first remove any that should not be",
            numbers(&sent)
        )))
    }

    /// Whether it pays a line of a run whose last line is not over.
    fn is_cut_short(&self, entry: &Entry) -> bool {
        entry.list_end.is_some_and(|end| !self.get(end).is_some_and(is_over))
    }

    /// Gives these requests the payments of each other run that was cut short, if all of them fit.
    fn take_over_runs(&mut self, lines: &[Transfer], requests: &[RequestId]) {
        let own_end = requests.last().copied();
        let is_live = |entry: &&Entry| entry.outcome != Outcome::NotDone;
        let mut runs = BTreeMap::<_, Vec<&Entry>>::new();
        for entry in self.entries().filter(is_live).filter(|entry| entry.list_end != own_end) {
            if self.is_cut_short(entry) {
                runs.entry(entry.list_end).or_default().push(entry);
            }
        }
        let mut unpaid = BTreeMap::<_, VecDeque<_>>::new();
        for (line, &request) in lines.iter().zip(requests) {
            if self.get(request).filter(is_live).is_none() {
                unpaid.entry((line.to, line.amount)).or_default().push_back(request);
            }
        }
        let mut taken = Vec::new();
        for run in runs.values() {
            let mut left = unpaid.clone();
            let mut matched = Vec::new();
            let fits = run.iter().all(|entry| {
                let Event::Sent { amount, to } = entry.event else { return false };
                let request = left.get_mut(&(to, amount)).and_then(VecDeque::pop_front);
                matched.extend(request.map(|request| (entry.id, request)));
                // The next payment takes the nonce of one that is pending.
                entry.outcome != Outcome::Done || request.is_some()
            });
            if fits {
                unpaid = left;
                taken.append(&mut matched);
            }
        }
        for (id, request) in taken {
            self.change(id, |entry| {
                entry.request = request;
                entry.list_end = own_end;
                entry.is_unreported = true;
            });
        }
    }
}

fn numbers<'a>(lines: impl IntoIterator<Item = &'a usize>) -> String {
    Vec::from_iter(lines.into_iter().map(usize::to_string)).join(", ")
}

fn advice_to_keep(unsent: &BTreeSet<usize>) -> String {
    if unsent.is_empty() {
        return String::new();
    }
    format!(
        ". These equal lines were not sent, and will need --again, so keep them: {}",
        numbers(unsent)
    )
}

fn doubt_about<'a>(lines: impl IntoIterator<Item = &'a usize>) -> String {
    format!(
        "these lines may have been paid, and the ledger no longer remembers: {}; \
         ask their payees, and remove those that were paid, since --again pays them anyway",
        numbers(lines)
    )
}

fn is_over(entry: &Entry) -> bool {
    entry.outcome == Outcome::Done && !entry.is_unreported
}

/// The lines of a list that earlier payments account for. A list may have equal lines, and one payment accounts for
/// only one of them.
#[derive(Default)]
struct Matches<'a> {
    payments: Vec<&'a Entry>,
    sent: BTreeSet<usize>,
    doubtful: BTreeSet<usize>,
    overpaid: BTreeSet<usize>,
    /// Those that are equal to one of the above, and were not paid.
    unsent: BTreeSet<usize>,
}

impl<'a> Matches<'a> {
    fn of(lines: &[Transfer], entries: impl Iterator<Item = &'a Entry>) -> Self {
        let mut equals = BTreeMap::<_, (VecDeque<_>, Vec<&Entry>)>::new();
        for line in lines {
            equals.entry((line.to, line.amount)).or_default().0.push_back(line.line);
        }
        for entry in entries.filter(|it| matches!(it.outcome, Outcome::Done | Outcome::Unknown)) {
            if let Event::Sent { amount, to } = entry.event {
                equals.entry((to, amount)).and_modify(|(_, payments)| payments.push(entry));
            }
        }
        let mut matches = Self::default();
        for (mut lines, mut payments) in equals.into_values().filter(|(_, paid)| !paid.is_empty()) {
            payments.sort_by_key(|entry| (entry.outcome != Outcome::Done, entry.is_unreported));
            if payments.get(lines.len()).is_some_and(|entry| entry.outcome == Outcome::Done) {
                matches.overpaid.extend(&lines);
            }
            for entry in payments {
                let Some(line) = lines.pop_front() else { break };
                match entry.outcome {
                    Outcome::Done => matches.sent.insert(line),
                    _ => matches.doubtful.insert(line),
                };
                matches.payments.push(entry);
            }
            matches.unsent.extend(lines);
        }
        matches
    }

    /// It names them all, since the `--again` that it advises lifts the check for every line.
    fn reason(&self, is_all_recent: bool) -> String {
        let when = if is_all_recent { "in the last day" } else { "before this list was cut short" };
        let mut reasons = Vec::new();
        if !self.sent.is_empty() {
            reasons.push(format!(
                "these lines were already sent {when}: {}; remove them, or add --again to pay them twice",
                numbers(&self.sent)
            ));
        }
        if !self.doubtful.is_empty() {
            reasons.push(doubt_about(&self.doubtful));
        }
        let mut reason = reasons.join(". Also, ");
        if !self.overpaid.is_empty() {
            reason += ". These have been sent more than once already: ";
            reason += &numbers(&self.overpaid);
        }
        reason + &advice_to_keep(&self.unsent)
    }
}

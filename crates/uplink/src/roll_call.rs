//! Finds out which validators are up, and what their clocks say, for a call that cannot wait to find out.
//!
//! A few routes are pinged, and twice as many after each pause without enough answers. Calls then try those that
//! answered first, and a call that is waiting only for others turns to one of them at once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use tollgate_protocol::rpc::{self, Request, Response, RpcError};

use crate::clock::Reading;
use crate::{CallError, Route, Uplink, exchange};

/// The routes that have lately answered a roll call, and when.
#[derive(Clone, Default)]
pub(crate) struct Roll {
    present: Vec<(Arc<dyn Route>, Instant)>,
    /// When the route that calls now begin with last showed that it is up.
    answered: Option<Instant>,
}

impl Roll {
    /// From the last roll call before an epoch's end until its payout.
    const GOOD_FOR: Duration = Duration::from_secs(12);
    /// The same from the reading of the clocks. Their connections stay open for longer.
    const REMEMBERED_FOR: Duration = Duration::from_secs(75);

    /// Whether a route is taken to be up.
    pub fn has(&self, route: &Arc<dyn Route>) -> bool {
        self.age(route).is_some_and(|age| age < Self::GOOD_FOR)
    }

    /// Whether it is a better guess than one that was never asked.
    pub fn had(&self, route: &Arc<dyn Route>) -> bool {
        self.age(route).is_some_and(|age| age < Self::REMEMBERED_FOR)
    }

    fn age(&self, route: &Arc<dyn Route>) -> Option<Duration> {
        let (_, at) = self.present.iter().find(|(present, _)| Arc::ptr_eq(present, route))?;
        Some(at.elapsed())
    }

    /// Waits for a roll call that some of the `untried` routes answer, and no others.
    pub async fn next_with_only(
        rolls: &mut watch::Receiver<Self>,
        routes: &[Arc<dyn Route>],
        untried: &VecDeque<usize>,
    ) -> Self {
        loop {
            rolls.changed().await.expect("a call keeps its uplink");
            let roll = rolls.borrow_and_update();
            let mut present =
                (0..routes.len()).filter(|&index| roll.has(&routes[index])).peekable();
            if present.peek().is_some() && present.all(|index| untried.contains(&index)) {
                return roll.clone();
            }
        }
    }
}

impl Uplink {
    /// Finds three validators that are up, and sets [`Self::now`] by the middle one of their clocks. A checkpoint
    /// is most of a second old when it arrives, and a clock's reading only one trip.
    pub async fn synchronise(&self) {
        const CLOCKS: usize = 3;
        /// For a new connection and a request, 200 ms away.
        const PAUSE: Duration = Duration::from_millis(700);
        let answers = self.call_roll(CLOCKS, PAUSE).await;
        if answers.len() >= self.routes().len().clamp(1, 2) {
            self.with_ledger_clock(|clock| clock.handle_readings(answers));
        }
    }

    /// Makes sure that calls, those under way too, have a validator that is up.
    pub async fn roll_call(&self) {
        /// For a request on an open connection, 200 ms away.
        const PAUSE: Duration = Duration::from_millis(300);
        self.call_roll(1, PAUSE).await;
    }

    /// Whether a transaction, a payout or a roll call has been answered this lately.
    pub fn was_answered_within(&self, time: Duration) -> bool {
        self.roll().borrow().answered.is_some_and(|at| at.elapsed() < time)
    }

    pub(crate) fn note_answer(&self) {
        self.roll().send_if_modified(|roll| {
            roll.answered = Some(Instant::now());
            false
        });
    }

    async fn call_roll(&self, wanted: usize, pause: Duration) -> Vec<Reading> {
        const WAVES: u32 = 8;
        // A stalled node's requests go to each validator in turn anyway.
        if self.is_stalled() {
            return Vec::new();
        }
        let routes = self.routes();
        let mut untried = self.order(&routes).into_iter().map(|index| &routes[index]);
        let mut most = self.max_liars() + wanted;
        let request = Bytes::from(rpc::encode(&Request::Clock));
        let mut asked = Vec::new();
        let mut pings = FuturesUnordered::new();
        let mut present = Vec::new();
        let mut readings = Vec::new();
        let began = Instant::now();
        let mut waves = 0;
        let mut more = wanted;
        while readings.len() < wanted && waves < WAVES {
            for route in untried.by_ref().take(std::mem::take(&mut more).min(most - asked.len())) {
                let request = request.clone();
                asked.push(route);
                pings.push(async move { (route, exchange(&**route, request).await) });
            }
            tokio::select! {
                biased;
                answer = pings.next() => match answer {
                    Some((route, Ok(Response::Clock(time)))) => {
                        present.push((route.clone(), Instant::now()));
                        readings.push((time, Instant::now()));
                    }
                    // Asking the next at once would spread one validator's overload to all.
                    Some((_, Err(CallError::Unanswered(RpcError::Busy)))) => {}
                    // An honest validator that lags says so, and is none of those that may have failed.
                    Some((_, Err(CallError::Unanswered(RpcError::CatchingUp)))) => {
                        most += 1;
                        more = 1;
                    }
                    Some(_) => more = 1,
                    None => break,
                },
                () = sleep_until(began + pause * (waves + 1)) => {
                    waves += 1;
                    more = (wanted - readings.len()) << waves;
                }
            }
        }
        self.roll().send_modify(|roll| {
            let was_asked = |route| asked.iter().any(|asked| Arc::ptr_eq(asked, route));
            let kept = roll
                .present
                .iter()
                .filter(|(route, at)| at.elapsed() < Roll::REMEMBERED_FOR && !was_asked(route));
            roll.answered = present.last().map(|(_, at)| *at).or(roll.answered);
            roll.present = kept.cloned().chain(present).collect();
        });
        readings
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use async_trait::async_trait;
    use tokio::time::sleep;
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{Checkpoint, Digest, Epoch, Timestamp, Version};

    use super::*;

    const TRIP: Duration = Duration::from_millis(100);

    /// 200 ms away. Its first request takes two more round trips, to connect.
    struct Validator {
        is_up: bool,
        /// What its clock said at `began`.
        clock_ms: u64,
        began: Instant,
        asked: AtomicUsize,
    }

    #[async_trait]
    impl Route for Validator {
        async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
            let trips = if self.asked.fetch_add(1, Relaxed) == 0 { 5 } else { 1 };
            if !self.is_up {
                std::future::pending::<()>().await;
            }
            sleep(TRIP * trips).await;
            let clock = Timestamp(self.clock_ms + self.began.elapsed().as_millis() as u64);
            sleep(TRIP).await;
            Ok(rpc::encode(&rpc::Reply::Ok(match rpc::decode_request(&request).unwrap() {
                Request::Clock => Response::Clock(clock),
                _ => Response::Shown,
            }))
            .into())
        }
    }

    /// The first so many are down, and the rest have these clocks in turn.
    fn committee(down: usize, clocks_ms: &[u64]) -> (Uplink, Vec<Arc<Validator>>) {
        let validator = |place: usize| Validator {
            is_up: place >= down,
            clock_ms: clocks_ms[place % clocks_ms.len()],
            began: Instant::now(),
            asked: AtomicUsize::new(0),
        };
        let validators = Vec::from_iter((0..31).map(validator).map(Arc::new));
        let uplink = Uplink::new(Authority::default().network().clone(), Vec::new());
        uplink.set_ranked_routes(validators.iter().map(|route| route.clone() as _).collect());
        (uplink.with_hedge_delay(Duration::from_secs(60)), validators)
    }

    async fn call(uplink: &Uplink) -> Duration {
        let began = Instant::now();
        uplink.ask(&Request::Tip, Some).await.unwrap();
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_waits_for_dead_validators_reaches_a_live_one_within_the_longer_grace() {
        let (uplink, _) = committee(10, &[0]);
        let hedge = async {
            sleep(Duration::from_millis(450)).await;
            uplink.roll_call().await;
        };
        let (answered, ()) = tokio::join!(call(&uplink), hedge);
        // The relay's clock is a trip late, and the answer took a trip.
        assert!(answered <= Duration::from_millis(2_150), "{answered:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn validators_that_went_before_the_first_roll_call_cost_a_call_nothing() {
        let (uplink, _) = committee(10, &[0]);
        let began = Instant::now();
        uplink.synchronise().await;
        assert!(began.elapsed() < Duration::from_secs(3));
        assert_eq!(call(&uplink).await, 2 * TRIP);
    }

    #[tokio::test(start_paused = true)]
    async fn a_minute_after_the_clocks_were_read_copies_still_go_to_those_who_answered() {
        let (uplink, _) = committee(10, &[0]);
        uplink.synchronise().await;
        sleep(Duration::from_secs(60)).await;
        let hedge_delay = Duration::from_millis(450);
        assert_eq!(call(&uplink.with_hedge_delay(hedge_delay)).await, hedge_delay + 2 * TRIP);
    }

    #[tokio::test(start_paused = true)]
    async fn in_calm_a_relay_calls_three_validators_and_no_more() {
        let (uplink, validators) = committee(0, &[0]);
        uplink.synchronise().await;
        tokio::join!(call(&uplink), uplink.roll_call());
        let asked = validators.iter().map(|validator| validator.asked.load(Relaxed));
        assert_eq!(Vec::from_iter(asked.filter(|&times| times > 0)), [3, 1, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn one_false_clock_moves_nothing_and_three_move_the_time_by_a_second_at_most() {
        let error_ms = async |clocks_ms: [u64; 3]| {
            let (uplink, _) = committee(0, &clocks_ms);
            let began = Instant::now();
            uplink.observe(Checkpoint {
                height: 1,
                time: Timestamp(9_300),
                epoch: Epoch(0),
                epoch_ends: Timestamp(60_000),
                settled: None,
                outcomes: Digest::ZERO,
                version: Version::SECOND,
                upgrade_at: None,
            });
            uplink.synchronise().await;
            uplink.now().unwrap().0 as i64 - 10_000 - began.elapsed().as_millis() as i64
        };
        assert_eq!(error_ms([10_000, 0, 10_000]).await, -100);
        assert_eq!(error_ms([u64::MAX / 2, 10_000, 10_000]).await, -100);
        assert_eq!([error_ms([0; 3]).await, error_ms([99_000; 3]).await], [-700, 300]);
    }
}

//! Notices that a session's direct ordered lanes lose nothing.
//!
//! Each lane begins by assuming 2% loss, and one that sends few packets never learns better. But these lanes
//! all cross one path, so their packets count together.

/// So many packets in a row make a new lane's own estimate fall to 0.2%.
const FIRST_RUN: u32 = 144;
/// At 0.5% loss, under 1% of the losses are followed by a run this long.
const RUN_AFTER_LOSS: u32 = 1024;

#[derive(Debug)]
pub(crate) struct CleanWatch {
    /// How many more packets must arrive in time.
    wanted: u32,
}

impl CleanWatch {
    pub fn new() -> Self {
        Self { wanted: FIRST_RUN }
    }

    pub fn handle_ack(&mut self, packets: u32, is_late: bool) {
        self.wanted = if is_late { RUN_AFTER_LOSS } else { self.wanted.saturating_sub(packets) };
    }

    pub fn is_clean(&self) -> bool {
        self.wanted == 0
    }
}

#[cfg(test)]
mod tests {
    use crate::{CONTROL, Carrier, Role, Session, Side, Time};

    /// Passes on all that one end has to send, and returns how many of its packets were long.
    fn pass(from: &mut Session, to: &mut Session, delay_ms: u64, now: &mut Time) -> usize {
        from.handle_timeout(*now);
        let arrival = *now + Time::from_millis(delay_ms);
        let mut long = 0;
        for lane in [0, 1, 2, 0, 1, 2] {
            let mut packet = Vec::new();
            if let Some(number) = from.poll_packet(lane, &mut packet, *now) {
                long += usize::from(packet.len() > 100);
                to.handle_packet(lane, number, packet.into(), arrival).unwrap();
            }
        }
        *now = arrival + crate::inbound::MAX_ACK_DELAY;
        long
    }

    #[test]
    fn copies_stop_on_a_clean_path_and_come_back_with_its_first_loss() {
        let [mut client, mut relay] = [Side::Client, Side::Relay].map(|side| {
            let mut session = Session::new(side, Time::ZERO);
            for (lane, role) in [(0, Role::Main), (1, Role::Spare), (2, Role::Spare)] {
                session.add_lane(lane, Carrier::Ordered, role, Time::ZERO);
                session.handle_direct(lane);
            }
            session
        });
        let mut now = Time::ZERO;
        let mut send_receipt = |delay_ms| {
            client.streams.write(CONTROL, vec![0; 100].into());
            let copies = pass(&mut client, &mut relay, delay_ms, &mut now);
            pass(&mut relay, &mut client, 20, &mut now);
            copies
        };
        let copies = [20; 100].map(&mut send_receipt);
        assert_eq!([copies[50], copies[99]], [2, 1]);
        send_receipt(300);
        assert_eq!([20; 100].map(&mut send_receipt), [2; 100]);
    }
}

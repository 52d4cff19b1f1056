//! What the holder of a baton tells its coordinator, which may be the same thread.

use trellis_types::{Moment, ServerId};

use super::Engine;
use crate::baton::Baton;
use crate::baton::message::{MessageBody, News, SearchMessage, SearchTicket, ThreadId};
use crate::consistency::findings::{Finding, Findings};
use crate::consistency::lease_checks::Waiter;
use crate::io::Output;
use crate::request::SearchError;
use crate::view::View;

impl Engine {
    /// Whether a baton's search may still be waiting for it. Only its coordinator can know.
    pub(super) fn is_wanted(&self, baton: &Baton) -> bool {
        baton.query.coordinator != self.me || self.coordinator.is_waiting_for(baton.query.ticket)
    }

    /// Lets a coordinator know that the next visit is on `server`, if it needs to know.
    pub(super) fn report_hand_off(
        &mut self,
        view: &View,
        baton: &Baton,
        server: ServerId,
        now: Moment,
    ) {
        let (is_own, stays) = (baton.query.coordinator == self.me, server == self.me.server);
        // A baton that stays for long may be overtaken by a hedge with worse hits, or by the deadline.
        let is_wanted = is_own || stays && baton.has_tight_deadline() && baton.has_hits_at_risk();
        if is_wanted && baton.has_begun() && baton.are_leases_confirmed() != Some(false) {
            // A baton that stays here may have a check that its results do not name yet.
            let mut found = baton.progress.results.clone();
            found.unconfirmed.extend(self.lease_checks.await_check(baton, Waiter::Coordinator));
            self.tell_coordinator(view, baton, News::FoundSoFar(found), now);
        }
        if is_own {
            self.coordinator.record_hand_off(baton.query.ticket, server);
        }
        if is_own && !stays {
            self.coordinator.record_departure(view, now);
        }
        if is_own || stays {
            return;
        }
        if baton.progress.report_hand_offs {
            self.tell_coordinator(view, baton, News::HandedOff(server), now);
        }
        // A baton's waits in sockets can only be guessed, so a later holder may end too late.
        if baton.has_hits_at_risk() {
            let found = baton.progress.results.clone();
            self.tell_coordinator(view, baton, News::FoundSoFar(found), now);
        }
    }

    /// Tells the coordinator of a client's search that a long visit has got further.
    pub(super) fn report_progress(&mut self, view: &View, baton: &Baton, now: Moment) {
        if baton.is_for_client() && baton.query.coordinator == self.me {
            let timers = &mut self.scheduler.timers;
            self.coordinator.record_progress(baton.query.ticket, self.me.server, timers, now);
        } else if baton.is_for_client() {
            self.tell_coordinator(view, baton, News::HandedOff(self.me.server), now);
        }
    }

    /// Tells the coordinator that this thread will not work on the baton. A server that is starting
    /// or stopping has no collections in its view, so only the coordinator may conclude that the
    /// collection does not exist.
    pub(super) fn reject(&mut self, view: &View, baton: &Baton, error: SearchError, now: Moment) {
        match error == SearchError::UnknownCollection && baton.query.coordinator != self.me {
            true => self.abandon(view, baton, now),
            false => self.tell_coordinator(view, baton, News::Finished(Err(error)), now),
        }
    }

    /// Gives a baton up, so that its search restarts on other servers.
    pub(super) fn abandon(&mut self, view: &View, baton: &Baton, now: Moment) {
        self.tell_coordinator(view, baton, News::Abandoned(self.me.server), now);
    }

    pub(super) fn tell_coordinator(&mut self, view: &View, baton: &Baton, news: News, now: Moment) {
        self.tell(view, baton.query.coordinator, baton.query.ticket, news, now);
    }

    pub(super) fn tell(
        &mut self,
        view: &View,
        coordinator: ThreadId,
        ticket: SearchTicket,
        mut news: News,
        now: Moment,
    ) {
        if coordinator == self.me {
            return self.handle_news(ticket, news, now);
        }
        if let News::Finished(Ok(results)) | News::FoundSoFar(results) = &mut news {
            results.fit_to(view.format);
        }
        self.send(view, coordinator, MessageBody::News { ticket, news });
    }

    /// Handles a holder's report about a search that this thread coordinates.
    pub(super) fn handle_news(&mut self, ticket: SearchTicket, news: News, now: Moment) {
        let (coordinator, timers) = (&mut self.coordinator, &mut self.scheduler.timers);
        let found =
            |results, is_final| move |all: &mut Findings| all.add(Finding { results, is_final });
        let ended = match news {
            News::HandedOff(server) => return coordinator.record_hand_off(ticket, server),
            News::Abandoned(server) => {
                return coordinator.record_abandoned(ticket, server, timers, now);
            }
            News::FoundSoFar(results) => {
                coordinator.record(ticket, found(results, false), timers, now)
            }
            News::Finished(Ok(results)) => {
                coordinator.record(ticket, found(results, true), timers, now)
            }
            News::Confirmed(check) => {
                coordinator.record(ticket, |all| all.confirm(check), timers, now)
            }
            News::Finished(Err(error)) => coordinator.record_error(ticket, error, timers),
        };
        if let Some(ended) = ended {
            self.answer(ended, now);
        }
    }

    /// Sends a message, by way of a third server if the link to its receiver is broken.
    pub(super) fn send(&mut self, view: &View, to: ThreadId, body: MessageBody) {
        let (to, forward_to) = match view.relays.get(&to.server) {
            Some(&server) => (ThreadId { server, thread: self.me.thread }, Some(to)),
            None => (to, None),
        };
        let (sender, backlog) = (self.me.server, self.backlog());
        let message = SearchMessage { body, sender, backlog, forward_to, bytes: 0 };
        self.outputs.push_back(Output::Send { to, message });
    }
}

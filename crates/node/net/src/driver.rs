//! The one task that runs the engine.

use std::future::poll_fn;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use hivemesh_world::{PACKET_BYTES_MAX, Socket, World};
use parking_lot::{Mutex, MutexGuard};

use crate::calls::ReadyRequest;
use crate::engine::Engine;
use crate::limits::PACKETS_PER_TURN;

/// A turn ends after this long if its packets are costly, as a handshake's are.
const TURN_TIME: Duration = Duration::from_millis(1);
/// How many full turns pass before the engine handles its timers. With only one, a node that was short of processor
/// retransmitted requests whose answers were still unread (journal/a-starved-node.md).
const TURNS_BEFORE_TIMERS: usize = 16;

pub struct SharedEngine {
    pub world: World,
    pub engine: Mutex<Engine>,
}

impl SharedEngine {
    /// The engine, with its clock brought up to date.
    pub fn engine(&self) -> MutexGuard<'_, Engine> {
        let mut engine = self.engine.lock();
        engine.set_time(self.world.now());
        engine
    }

    /// Changes the engine, and has the driver send what follows from that.
    pub fn change<T>(&self, change: impl FnOnce(&mut Engine) -> T) -> T {
        let mut engine = self.engine();
        let result = change(&mut engine);
        if let Some(driver) = engine.driver.take() {
            driver.wake();
        }
        result
    }

    fn serve(self: &Arc<Self>, request: ReadyRequest) {
        let shared = self.clone();
        self.world.spawn(async move {
            let reply = (request.handler)(request.handle.caller, request.body).await;
            shared.change(|engine| engine.reply(request.handle, reply));
        });
    }
}

/// Handlers usually hold a `Net`, a cycle that has to be broken however the driver ends.
struct StopOnDrop(Arc<SharedEngine>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        let services = self.0.engine.lock().stop();
        drop(services);
    }
}

pub fn drive(shared: Arc<SharedEngine>, socket: Arc<dyn Socket>) -> impl Future<Output = ()> + Send {
    let mut armed = shared.world.now();
    let mut timer = shared.world.timer(armed);
    let mut buffer = [0; PACKET_BYTES_MAX];
    let mut requests = Vec::new();
    let mut full_turns = 0;
    let mut rest_until = armed;
    let running = StopOnDrop(shared);
    let world = running.0.world.clone();
    // Pending only when there is nothing to do.
    let mut work = move |context: &mut Context<'_>| {
        let StopOnDrop(shared) = &running;
        let mut engine = shared.engine();
        if engine.is_closed() {
            return Poll::Ready(ControlFlow::Break(()));
        }
        if shared.world.now() < rest_until {
            // What the last packets led to goes out at once. All that comes in waits for the next turn.
            let due = engine.send_queued().map_or(rest_until, |due| due.min(rest_until));
            engine.driver = Some(context.waker().clone());
            drop(engine);
            if std::mem::replace(&mut armed, due) != due {
                timer.reset(due);
            }
            return timer.poll(context).map(ControlFlow::Continue);
        }
        engine.tick_if_due();
        let (began, mut packets) = (shared.world.now(), 0);
        let drained = loop {
            let Poll::Ready(received) = socket.poll_recv(context, &mut buffer) else { break true };
            // A long turn must not make its last packets seem to have come when it began.
            let now = shared.world.now();
            engine.set_time(now);
            engine.tick_if_due();
            received.into_iter().for_each(|(length, from)| engine.receive(from, &buffer[..length]));
            packets += 1;
            if packets == PACKETS_PER_TURN || now - began > TURN_TIME {
                break false;
            }
        };
        if drained && packets > 0 {
            engine.note_socket_emptied();
        }
        engine.unread_since = engine.unread_since.or(Some(began)).filter(|_| !drained);
        engine.unread_since.into_iter().for_each(|since| shared.world.note_lag(since));
        full_turns = if drained { 0 } else { (full_turns + 1) % TURNS_BEFORE_TIMERS };
        let due = if full_turns == 0 { engine.advance() } else { engine.send_due() };
        engine.take_requests(&mut requests);
        // While it yields nothing else may wake it, or it would go on before the runtime's timers had fired.
        engine.driver = drained.then(|| context.waker().clone());
        drop(engine);

        requests.drain(..).for_each(|request| shared.serve(request));
        if drained && packets > 0 {
            // Interrupt moderation: under a cap, packets are read several at a time.
            rest_until = shared.world.coalesce(began + Duration::from_nanos(1));
        }
        if due != armed {
            timer.reset(due);
            armed = due;
        }
        if drained && timer.poll(context).is_pending() {
            return Poll::Pending;
        }
        Poll::Ready(ControlFlow::Continue(()))
    };
    async move {
        while poll_fn(&mut work).await.is_continue() {
            world.give_way().await;
        }
    }
}

//! The one task that runs the engine.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, ready};

use hivemesh_world::{PACKET_BYTES_MAX, Socket, Timer, World};
use parking_lot::{Mutex, MutexGuard};

use crate::engine::{Engine, Request};
use crate::limits;

pub struct Shared {
    pub world: World,
    pub engine: Mutex<Engine>,
}

impl Shared {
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

    fn serve(self: &Arc<Self>, request: Request) {
        let shared = self.clone();
        self.world.spawn(async move {
            let reply = (request.handler)(request.ticket.from, request.body).await;
            shared.change(|engine| engine.reply(request.ticket, reply));
        });
    }
}

/// Handlers usually hold a `Net`, a cycle that has to be broken however the driver ends.
struct Running(Arc<Shared>);

impl Drop for Running {
    fn drop(&mut self) {
        let services = self.0.engine.lock().stop();
        drop(services);
    }
}

pub fn drive(shared: Arc<Shared>, socket: Arc<dyn Socket>) -> impl Future<Output = ()> + Send {
    let mut armed = shared.world.now();
    let mut timer = shared.world.timer(armed);
    let mut rest: Option<Box<dyn Timer>> = None;
    let mut buffer = [0; PACKET_BYTES_MAX];
    let mut requests = Vec::new();
    let running = Running(shared);
    poll_fn(move |context| {
        let Running(shared) = &running;
        if let Some(timer) = &mut rest {
            ready!(timer.poll(context));
            rest = None;
        }
        let mut engine = shared.engine();
        if engine.is_closed() {
            return Poll::Ready(());
        }
        engine.tick_if_due();
        let end = shared.world.now() + limits::TURN_MAX;
        let mut turn = (0..limits::PACKETS_PER_TURN).take_while(|_| shared.world.now() < end);
        let drained = turn.any(|_| match socket.poll_recv(context, &mut buffer) {
            Poll::Ready(received) => {
                // A long turn must not make its last packets seem to have come when it began.
                engine.set_time(shared.world.now());
                engine.tick_if_due();
                received.into_iter().for_each(|(length, from)| engine.receive(from, &buffer[..length]));
                false
            }
            Poll::Pending => true,
        });
        let due = engine.advance();
        std::mem::swap(&mut requests, &mut engine.requests);
        engine.driver = Some(context.waker().clone());
        drop(engine);

        requests.drain(..).for_each(|request| shared.serve(request));
        if due != armed {
            timer.reset(due);
            armed = due;
        }
        // A runtime that always has a task ready seldom looks at its timers, and calls' deadlines are among them.
        if !drained {
            rest = Some(shared.world.timer(shared.world.now() + limits::REST_AFTER_FULL_TURN));
        }
        if timer.poll(context).is_ready() || !drained {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    })
}

# Trainers in Python trained a paused run

**Found by** a tester of the core and one of the clients, during the round.

**How it showed.** After `order pause`, a PyTorch trainer's steps still changed the experts.

**The cause.** A pause stopped only nodes' own trainers. Hosts took all gradients, so that steps in flight could end.

**The fix.** In a run for Python, a host calls every gradient `Busy` while the run is paused. Its ticket stays good.

**Test.** `a_paused_run_for_python_takes_no_gradient_until_it_is_resumed`.

**The cost.** Steps in flight at a pause are not learned from.

**What is left.** A program in Python can still train past its run's length. Refusing that would break programs that work today.

# Trainers in Python trained a paused run

**Found by** a tester of the core and one of the clients, during the round.

**How it showed.** After `order pause`, a PyTorch trainer's steps still changed the experts.

**The cause.** A pause stopped only nodes' own trainers. Hosts took all gradients, so that steps in flight could end.

**The fix.** A program's calls have a message of their own, so a host knows its tickets. It calls their gradients `Busy`
while the run is paused or over. The ticket stays good. At first that went only for a pause, and for runs with
`dense_params`.

**Tests.** `a_paused_run_for_python_takes_no_gradient_until_it_is_resumed`,
`a_pause_stops_a_program_in_a_run_without_dense_params` and `a_run_for_python_takes_no_gradient_past_its_length`.

**The cost.** A program's steps in flight are not learned from. One that trained past its run's length now needs `order
extend`.

"""The study's arithmetic, as fused Triton kernels. `processor/` has a twin of each.

Arguments in capitals are pointers, or sizes that are fixed when a kernel is compiled. `NOW` points at the
present tick's row of the schedule.
"""

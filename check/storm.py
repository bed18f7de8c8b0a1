"""Calls the first expert with large batches at a fixed rate, and never slows down."""

import os
import threading
import time
from types import SimpleNamespace

import hivemesh
import numpy as np

from record import Record, writer_arguments
from recorder import Recorder
from verdict import DEADLINE_S

ROWS = 128

if __name__ == "__main__":
    parser = writer_arguments(__doc__, seconds=30)
    parser.add_argument("invite")
    parser.add_argument("--mbps", type=float, default=8, help="under any home uplink, so that the owner is what fills")
    options = parser.parse_args()
    record = Record(options.out, "storm", options.host)
    record.note_stalls()
    swarm = hivemesh.connect(options.invite, bits=32)
    recorder, rows = Recorder(swarm, record, SimpleNamespace()), np.ones((ROWS, swarm.run.expert_width), np.float32)
    part, end = recorder.experts[0], time.time() + options.seconds
    while time.time() < end:
        call = ("forward", part, lambda: swarm.forward(part, rows), lambda _: {})
        threading.Thread(target=recorder.ask, args=call, kwargs={"storm": True}, daemon=True).start()
        time.sleep(rows.nbytes * 8 / (options.mbps * 1e6))
    time.sleep(DEADLINE_S + 1)
    record.write("end")
    os._exit(0)

#!/usr/bin/env python3
"""Writes a folder of parquet files like a web crawl's, to time `hivemesh init` on. Needs `pip install pyarrow`.

usage: make-parquet.py TEXT OUT GIGABYTES

Each document is a random stretch of TEXT. The files are compressed with Snappy, and have 1,000 rows a group.
"""

import random
import sys
from multiprocessing import Pool
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

FILE_BYTES = 500_000_000
GROUP_ROWS = 1000
MEAN_DOCUMENT_BYTES = 4500


def write(text_path, path):
    text, chance = Path(text_path).read_bytes(), random.Random(path.name)

    def document():
        start = chance.randrange(len(text))
        return text[start : start + int(chance.expovariate(1 / MEAN_DOCUMENT_BYTES))].decode(errors="ignore")

    schema = pa.schema([("text", pa.string()), ("score", pa.float32())])
    with path.open("wb") as file, pq.ParquetWriter(file, schema, compression="snappy") as writer:
        while file.tell() < FILE_BYTES:
            rows = [{"text": document(), "score": chance.random()} for _ in range(GROUP_ROWS)]
            writer.write_table(pa.Table.from_pylist(rows, schema))


def main(text_path, out, gigabytes):
    Path(out).mkdir(parents=True)
    count = round(float(gigabytes) * 1e9 / FILE_BYTES)
    with Pool(8) as pool:
        pool.starmap(write, [(text_path, Path(out) / f"train-{index:05}.parquet") for index in range(count)])


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 4 else __doc__)

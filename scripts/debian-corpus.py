#!/usr/bin/env python3
"""Gathers Debian's documentation and dictionaries into a corpus, and trains tokenizers on it.

usage: debian-corpus.py [--code] OUT [VOCAB]...

`--code` adds the source of some Python libraries, for more text.

It needs apt-get, but not root, and `pip install "tokenizers<0.23"`. It writes these into OUT:

  corpus.txt                            the documents, shuffled, so that the held-out end is like the rest
  tokenizer-VOCAB.json                  a byte-level BPE, trained without the held-out text [default: 32768]
  train-VOCAB.u16, held-out-VOCAB.u16   the tokens, little-endian, for experiments outside Hivemesh
  counts.json                           bytes and tokens, to turn bits per token into bits per byte
"""

import gzip
import json
import random
import re
import subprocess
import sys
import tempfile
from array import array
from pathlib import Path

from tokenizers import Tokenizer, decoders, models, pre_tokenizers, trainers

# Each package, and the files in it that are plain English text.
PACKAGES = {
    "dict-gcide": "*.dict.dz",
    "dict-wn": "*.dict.dz",
    "dict-foldoc": "*.dict.dz",
    "dict-jargon": "*.dict.dz",
    "linux-doc": "*.rst.gz",
    "python3-doc": "*.rst.txt",
    "perl-doc": "*.pod",
    "git-doc": "*.txt",
}
CODE_PACKAGES = {
    f"python3-{name}": "*.py" for name in ("django", "matplotlib", "pandas", "scipy", "sklearn", "sympy")
}
END_OF_TEXT = "<|endoftext|>"
# A long file is cut into documents of about this size, or one dictionary would fill the held-out text.
DOCUMENT_CHARS = 32_000
# As `hivemesh lab` holds out.
HELD_OUT_PERCENT = 2


def unpack(package, folder):
    """Some packages only name the release's own, as `python3-doc` names `python3.11-doc`."""
    depends = subprocess.run(["apt-cache", "depends", package], capture_output=True, text=True, check=True)
    versioned = re.findall(r"Depends: (\S*(?:doc-[\d.]+|\d-doc))$", depends.stdout, re.MULTILINE)
    subprocess.run(["apt-get", "download", "-qq", package, *versioned], cwd=folder, check=True)
    for archive in folder.glob("*.deb"):
        subprocess.run(["dpkg-deb", "--extract", archive, folder], check=True)


def documents_of(package, pattern):
    with tempfile.TemporaryDirectory() as folder:
        unpack(package, Path(folder))
        for path in sorted(Path(folder).rglob(pattern)):
            if path.is_symlink() or "translations" in path.parts:
                continue
            data = gzip.decompress(path.read_bytes()) if path.suffix in (".gz", ".dz") else path.read_bytes()
            yield from (part.rstrip() + "\n\n" for part in cut(data.decode(errors="ignore")))


def cut(text):
    """Cuts only before a line that is not indented, such as a dictionary's next entry."""
    unindented, start = re.compile(r"\n(?=\S)"), 0
    while start < len(text):
        found = unindented.search(text, start + DOCUMENT_CHARS)
        end = found.end() if found else len(text)
        yield text[start:end]
        start = end


def train_tokenizer(text, vocab):
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = decoders.ByteLevel()
    alphabet = pre_tokenizers.ByteLevel.alphabet()
    trainer = trainers.BpeTrainer(vocab_size=vocab, special_tokens=[END_OF_TEXT], initial_alphabet=alphabet)
    tokenizer.train_from_iterator(cut(text), trainer)
    return tokenizer


def write_tokens(tokenizer, text, path):
    tokens, documents = array("H"), list(cut(text))
    for first in range(0, len(documents), 256):
        for encoding in tokenizer.encode_batch_fast(documents[first : first + 256]):
            tokens.extend(encoding.ids)
    if sys.byteorder == "big":
        tokens.byteswap()
    path.write_bytes(tokens)
    return len(tokens)


def main(*arguments):
    packages = PACKAGES | CODE_PACKAGES if "--code" in arguments else PACKAGES
    out, *vocabs = (argument for argument in arguments if argument != "--code")
    out = Path(out)
    out.mkdir(parents=True, exist_ok=True)
    documents = [document for package in packages.items() for document in documents_of(*package)]
    random.Random(0).shuffle(documents)
    corpus = "".join(documents).encode()
    (out / "corpus.txt").write_bytes(corpus)

    split = len(corpus) - len(corpus) * HELD_OUT_PERCENT // 100
    texts = {"train": corpus[:split].decode(errors="ignore"), "held-out": corpus[split:].decode(errors="ignore")}
    counts = {name: {"bytes": len(text.encode())} for name, text in texts.items()}
    for vocab in map(int, vocabs or [32768]):
        tokenizer = train_tokenizer(texts["train"], vocab)
        tokenizer.save(str(out / f"tokenizer-{vocab}.json"))
        for name, text in texts.items():
            counts[name][f"tokens-{vocab}"] = write_tokens(tokenizer, text, out / f"{name}-{vocab}.u16")
    (out / "counts.json").write_text(json.dumps(counts, indent=2) + "\n")
    print(f"{len(documents)} documents: {counts}")


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) > 1 else __doc__)

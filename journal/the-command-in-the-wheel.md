# The command in the wheel

**The problem.** `pip install` gave the library alone, though its guide's second step is `hivemesh init`. maturin packs a library or
programs, and not both. These options were argued, and only the last was built.

| option | |
| --- | --- |
| Link the program into the library, behind a Python entry point | The supervisor, the card's child and `demo` start their own executable again, which would be Python. The tests' build of the library would compile the whole program a second time. |
| A second package | Two things to keep at one version. |
| **A build backend that calls maturin, and adds the program as the wheel's script** | Chosen. It is the volunteers' own program, with no Python around it. |

`maturin develop`, which the tests use, doesn't go through the backend. The wheel's test hands it the program that the other tests
run, and the library's build folder, so it compiles next to nothing. A user's install now compiles the program too.

//! Rust's errors as the exceptions of `hivemesh.errors`.

use hivemesh_client::CallError;
use pyo3::exceptions::PyValueError;
use pyo3::{PyErr, import_exception};

import_exception!(hivemesh.errors, Busy);
import_exception!(hivemesh.errors, Closed);
import_exception!(hivemesh.errors, ConnectError);
import_exception!(hivemesh.errors, Duplicate);
import_exception!(hivemesh.errors, Expired);
import_exception!(hivemesh.errors, InDoubt);
import_exception!(hivemesh.errors, Invalid);
import_exception!(hivemesh.errors, Moved);
import_exception!(hivemesh.errors, Stale);
import_exception!(hivemesh.errors, TimedOut);
import_exception!(hivemesh.errors, Unavailable);

pub fn raise(error: CallError) -> PyErr {
    raise_in_words(&error, error.to_string())
}

pub fn raise_in_words(error: &CallError, words: String) -> PyErr {
    match error {
        CallError::Busy | CallError::Outdated | CallError::Rationed => Busy::new_err(words),
        CallError::Congested => {
            Busy::new_err(format!("{words}; swarm.wait_for_link() returns when it has room"))
        }
        CallError::Stale => Stale::new_err(words),
        CallError::Duplicate => Duplicate::new_err(words),
        CallError::InDoubt => InDoubt::new_err(words),
        CallError::Moved => Moved::new_err(words),
        CallError::Expired => Expired::new_err(words),
        CallError::Timeout | CallError::Starved => TimedOut::new_err(words),
        CallError::Unavailable => Unavailable::new_err(words),
        CallError::Invalid(_) => Invalid::new_err(words),
    }
}

pub fn bad_value(why: impl ToString) -> PyErr {
    PyValueError::new_err(why.to_string())
}

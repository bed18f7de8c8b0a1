//! Why custody could not start, or could not obey an order to recover.

use std::io;

use crate::Outage;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("could not read this node's folder ({0}); check that it is there and is yours")]
    Disk(#[from] io::Error),
    #[error("a checkpoint of {0} bytes is too large to save; make the run's experts smaller")]
    TooLarge(usize),
    #[error("that key is not this run's; only its organiser can found it")]
    NotOrganiser,
    #[error("can't read the weights that this run starts from: {0}")]
    Import(io::Error),
    #[error("this node's folder holds the weights of another run; give this one a folder of its own")]
    OtherImport,
    #[error(
        "the founder must keep the {megabytes} MB of weights that this run starts from until others have them; \
         raise its disk limit, or free some space"
    )]
    NoRoomForImport { megabytes: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoverError {
    #[error("that key did not found this run; use the organiser's")]
    NotOrganiser,
    #[error("this run's councils are numbered from 0 to {last}; name one of those")]
    NoSuchCouncil { last: u16 },
    #[error("that council is already in generation {0}; choose a higher one")]
    GenerationUsed(u32),
    #[error(
        "that council has split in two, and an order would end the other half's history; stop the members of the half \
         that is to be given up, and wait a minute, or do as `status` says"
    )]
    Split,
    #[error("this node could not read or write the council's log; check its disk, and that it has room")]
    Disk,
    #[error("the order has lapsed, since going on could lose saves; {0}")]
    Waiting(Outage),
}

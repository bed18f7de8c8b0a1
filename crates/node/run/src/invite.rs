//! The one string that a volunteer needs.

use std::fmt;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::str::FromStr;

use data_encoding::BASE32_DNSSEC;
use hivemesh_ids::{FoundingId, PeerId};
use hivemesh_net::{Certificate, Identity, is_public};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::RunFile;
use crate::signed_file::{RunFileHash, SignedRunFile, SignedRunFileError};

/// Each costs an invite 11 characters, or 30 in IPv6, and it should fit on a line or two of a chat.
const INVITE_ADDRESSES_MAX: usize = 6;

/// Letters and digits only, like the rest, so that a double click selects the whole invite.
const PREFIX: &str = "hivemesh1";
/// Comes before the run file's hash. These letters are not digits of base 32.
const HASH_MARK: &str = "zx";
const CHECKSUM_BYTES: usize = 4;
/// The prefix may also be part of a path or a sentence before the invite, as in `hivemesh-1.0/hivemesh join`.
const CANDIDATES_MAX: usize = 16;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invite {
    organiser: PeerId,
    secret: [u8; 16],
    founding: Option<FoundingId>,
    addresses: Vec<SocketAddr>,
    host_names: Vec<HostName>,
    personal: Option<Box<MemberKey>>,
    /// The run's first key may be stolen, and could then sign another. In an invite's text it follows the rest.
    #[serde(skip)]
    run_file: Option<RunFileHash>,
}

/// What makes an invite personal. It holds the member's key, so it is one member however often it is used.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberKey {
    pub(crate) seed: [u8; 32],
    pub(crate) certificate: Certificate,
}

impl MemberKey {
    pub fn identity(&self) -> Identity {
        Identity::from_seed(self.seed)
    }

    pub fn certificate(&self) -> &Certificate {
        &self.certificate
    }
}

/// A member's name in the DNS. An invite that has one outlasts the member's changes of address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostName {
    pub name: String,
    pub port: u16,
}

impl HostName {
    /// The addresses at which it could be dialled. This blocks and asks the real network, so a node never calls it.
    pub fn resolve(&self) -> Vec<SocketAddr> {
        let found = (self.name.as_str(), self.port).to_socket_addrs().into_iter().flatten();
        // A link-local address means nothing without its interface, which an invite can't name.
        let is_link_local = |ip| matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local());
        let found = found
            .map(|found| found.ip().to_canonical())
            .filter(|&ip| self.port != 0 && !ip.is_unspecified() && !is_link_local(ip));
        let (ipv4, mut ipv6): (Vec<_>, Vec<_>) = found.partition(IpAddr::is_ipv4);
        // Within a machine or a LAN, IPv4 is enough.
        ipv6.retain(|&ip| ipv4.is_empty() || is_public(ip));
        ipv4.into_iter().chain(ipv6).map(|ip| SocketAddr::new(ip, self.port)).collect()
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InviteError {
    #[error("that is not an invite, which starts with \"{PREFIX}\"; ask a member of the run for one")]
    NotAnInvite,
    #[error("that invite is for another version of Hivemesh; install the version that the organiser uses")]
    OtherVersion,
    #[error("that invite is cut short or mistyped; copy it again, whole")]
    Damaged,
}

impl Invite {
    pub(crate) fn new(organiser: PeerId, secret: [u8; 16]) -> Self {
        Self {
            organiser,
            secret,
            founding: None,
            addresses: Vec::new(),
            host_names: Vec::new(),
            personal: None,
            run_file: None,
        }
    }

    /// The run's identity, and the key that signs its run file. It signs the orders too, until it is replaced.
    pub fn organiser(&self) -> PeerId {
        self.organiser
    }

    /// What a peer must know before any node will talk to it.
    pub fn net_secret(&self) -> [u8; 32] {
        blake3::derive_key("hivemesh net secret", &[&self.organiser.0[..], &self.secret].concat())
    }

    /// `None` in an invite that was made before the run was founded, which leads to whichever founding answers.
    pub fn founding(&self) -> Option<FoundingId> {
        self.founding
    }

    /// This invite, to `founding` alone, unless it already names one.
    pub fn or_founding(&self, founding: Option<FoundingId>) -> Self {
        Self { founding: self.founding.or(founding), ..self.clone() }
    }

    /// This invite, to the founding that has this very run file.
    pub fn to_run_file(&self, signed: &SignedRunFile) -> Self {
        Self { founding: Some(signed.founding()), run_file: Some(signed.hash()), ..self.clone() }
    }

    /// This invite, to the founding and the run file that `other` names, unless it names its own.
    pub fn or_founding_of(&self, other: &Self) -> Self {
        let invite = self.or_founding(other.founding);
        Self {
            run_file: self.run_file.or(other.run_file.filter(|_| invite.founding == other.founding)),
            ..invite
        }
    }

    /// The run file that a peer has sent, if it is that of the run to which this invite leads.
    pub fn open(&self, signed: &SignedRunFile) -> Result<RunFile, SignedRunFileError> {
        match self.run_file.is_none_or(|hash| hash == signed.hash()) {
            true => signed.open(self.organiser),
            false => Err(SignedRunFileError::Forged),
        }
    }

    pub fn personal(&self) -> Option<&MemberKey> {
        self.personal.as_deref()
    }

    /// This invite for one member alone, or with `None`, fit to be passed on.
    pub fn with_personal(&self, key: Option<&MemberKey>) -> Self {
        Self { personal: key.cloned().map(Box::new), ..self.clone() }
    }

    /// Unless it is personal already, it becomes that of `other`'s member, if `other` is to the same run.
    pub fn or_personal(&self, other: Option<&Self>) -> Self {
        let other = other.filter(|other| other.organiser == self.organiser);
        self.with_personal(self.personal().or(other.and_then(Self::personal)))
    }

    pub fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    pub fn host_names(&self) -> &[HostName] {
        &self.host_names
    }

    /// An invite to the same run, through its host names and the first few distinct `addresses`.
    pub fn with_addresses(&self, addresses: impl IntoIterator<Item = SocketAddr>) -> Self {
        let mut invite = Self { addresses: Vec::new(), ..self.clone() };
        for address in addresses {
            if invite.addresses.len() < INVITE_ADDRESSES_MAX && !invite.addresses.contains(&address) {
                invite.addresses.push(address);
            }
        }
        invite
    }

    pub fn with_host_names(&self, names: impl IntoIterator<Item = HostName>) -> Self {
        Self { host_names: names.into_iter().take(INVITE_ADDRESSES_MAX).collect(), ..self.clone() }
    }

    /// With its host names' present addresses after its first, which may be a node on this machine. Nodes
    /// dial only addresses, so whoever starts one calls this first. See [`HostName::resolve`].
    pub fn resolved(&self) -> Self {
        let (known, found) =
            (self.addresses.iter().copied(), self.host_names.iter().flat_map(HostName::resolve));
        self.with_addresses(known.clone().take(1).chain(found).chain(known))
    }

    /// The port on which the first member that it leads to must listen.
    pub fn port(&self) -> Option<u16> {
        self.host_names.first().map(|host| host.port).or(self.addresses.first().map(SocketAddr::port))
    }
}

fn checksum(body: &[u8]) -> Vec<u8> {
    blake3::hash(body).as_bytes()[..CHECKSUM_BYTES].to_vec()
}

fn encoded(body: &[u8]) -> String {
    BASE32_DNSSEC.encode(&[body, &checksum(body)].concat())
}

impl fmt::Display for Invite {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}{}", encoded(&postcard::to_stdvec(self).map_err(|_| fmt::Error)?))?;
        self.run_file.map_or(Ok(()), |hash| write!(f, "{HASH_MARK}{}", encoded(&hash)))
    }
}

/// Keeps the secret out of logs.
impl fmt::Debug for Invite {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "invite to {:?} through {:?}", self.organiser, self.addresses)
    }
}

impl FromStr for Invite {
    type Err = InviteError;

    /// Finds the invite in whatever was pasted with it. Only letters and digits count, so quotes, line breaks and
    /// invisible characters do no harm, and an invite's own lengths say where it ends.
    fn from_str(text: &str) -> Result<Self, InviteError> {
        let text = text.replace(|one: char| !one.is_ascii_alphanumeric(), "").to_ascii_lowercase();
        let mut candidates = text.match_indices(PREFIX).take(CANDIDATES_MAX);
        candidates.find_map(|(at, _)| Self::at_start_of(&text[at + PREFIX.len()..])).ok_or_else(|| {
            let is_versioned = |rest: &str| rest.starts_with(char::is_numeric);
            if text.contains(PREFIX) {
                InviteError::Damaged
            } else if text.split("hivemesh").skip(1).any(is_versioned) {
                InviteError::OtherVersion
            } else {
                InviteError::NotAnInvite
            }
        })
    }
}

impl Invite {
    /// `text` is what follows the prefix.
    fn at_start_of(text: &str) -> Option<Self> {
        let (mut invite, rest) = decoded::<Self>(text)?;
        if let Some(hash) = rest.strip_prefix(HASH_MARK) {
            invite.run_file = Some(decoded(hash)?.0);
        }
        Some(invite.with_addresses(invite.addresses.iter().copied()).with_host_names(invite.host_names))
    }
}

/// What is [`encoded`] at the start of `text`, and the text after it.
fn decoded<T: DeserializeOwned>(text: &str) -> Option<(T, &str)> {
    let mut digits: Vec<_> = text.bytes().take_while(|&one| char::from(one).is_digit(32)).collect();
    digits.resize(digits.len().next_multiple_of(8), b'0');
    let bytes = BASE32_DNSSEC.decode(&digits).ok()?;
    let (value, rest) = postcard::take_from_bytes(&bytes).ok()?;
    Some((value, text.strip_prefix(&encoded(&bytes[..bytes.len() - rest.len()]))?))
}

#[test]
fn golden() {
    hivemesh_testbed::golden::value::<Invite>("invite");
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn invite() -> Invite {
        let addresses = ["192.0.2.1:7420", "[2001:db8::1]:9"].map(|address| address.parse().unwrap());
        Invite::new(PeerId([7; 32]), [9; 16]).with_addresses(addresses)
    }

    #[test]
    fn an_invite_survives_a_chat_program() {
        let mut text = invite().to_string().to_uppercase();
        text.insert_str(40, "\r\n ");
        assert_eq!(text.parse(), Ok(invite()));
        assert_eq!(format!("hivemesh join {text}").parse(), Ok(invite()));
        assert_eq!(format!("$ ./hivemesh.exe join {text} --name Ada").parse(), Ok(invite()));
    }

    #[test]
    fn an_invite_of_any_length_is_found_in_whatever_was_pasted_with_it() {
        for letters in 1..=5 {
            let invite = invite().with_host_names([HostName { name: "a".repeat(letters), port: 9 }]);
            let text = invite.to_string();
            let (start, end) = text.split_at(50);
            for pasted in [
                format!("\"{text}\""),
                format!("```sh\nhivemesh join '{text}'\n```"),
                format!("\u{feff}\u{201c}{start}\u{200b}\u{ad}{end}\u{201d}"),
                format!("> {start}\r\n> {end}\r\n> See you"),
                format!("Get Hivemesh 1.0 and join with {text} before eleven."),
                format!("<{text}>."),
            ] {
                assert_eq!(pasted.parse(), Ok(invite.clone()), "{pasted}");
            }
        }
    }

    #[test]
    fn a_host_name_travels_as_a_name_and_is_resolved_when_used() {
        let named =
            invite().with_addresses([]).with_host_names([HostName { name: "localhost".into(), port: 9 }]);
        let read: Invite = named.to_string().parse().unwrap();
        assert_eq!((read.addresses(), read.port()), (&[][..], Some(9)));
        assert_eq!(read.resolved().addresses(), ["127.0.0.1:9".parse().unwrap()]);
    }

    #[test]
    fn an_invite_that_names_a_run_file_opens_no_other_and_is_damaged_if_that_name_is_cut() {
        let (organiser, founding) = (crate::Organiser::from_seed([1; 32]), FoundingId(7.try_into().unwrap()));
        let [own, other] = ["loom", "doom"].map(|name| {
            organiser.sign_run_file(&RunFile::new(name, hivemesh_model::ModelSpec::tiny()), founding)
        });
        let bare = organiser.invite([]);
        let text = bare.or_founding_of(&bare.to_run_file(&own)).to_string();
        let read: Invite = format!("join {text} before eleven").parse().unwrap();
        assert!(read.open(&own).is_ok() && read.open(&other).is_err() && bare.open(&other).is_ok());
        assert_eq!(text[..text.len() - 1].parse::<Invite>(), Err(InviteError::Damaged));
    }

    #[test]
    fn every_typo_and_every_cut_is_caught() {
        let text = invite().to_string();
        for at in PREFIX.len()..text.len() {
            assert_eq!(text[..at].parse::<Invite>(), Err(InviteError::Damaged));
            for typo in ('0'..='9').chain('a'..='z').filter(|&typo| !text[at..].starts_with(typo)) {
                let typed = format!("{}{typo}{}", &text[..at], &text[at + 1..]);
                assert_eq!(typed.parse::<Invite>(), Err(InviteError::Damaged));
            }
        }
        assert_eq!(text.replacen('1', "2", 1).parse::<Invite>(), Err(InviteError::OtherVersion));
        assert_eq!("192.0.2.1:7420".parse::<Invite>(), Err(InviteError::NotAnInvite));
    }

    proptest! {
        #[test]
        fn any_bytes_with_a_right_checksum_give_a_bounded_invite_or_an_error(mut body: Vec<u8>) {
            body.extend(checksum(&body));
            if let Ok(invite) = format!("{PREFIX}{}", BASE32_DNSSEC.encode(&body)).parse::<Invite>() {
                prop_assert!(invite.addresses().len() <= INVITE_ADDRESSES_MAX);
            }
        }
    }
}

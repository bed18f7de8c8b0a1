//! Counts of tokens as people write them, on the command line and in the run file alike.

pub const COUNT_UNITS: [(f64, &str); 4] = [(1e12, "T"), (1e9, "B"), (1e6, "M"), (1e3, "k")];

/// `50B` is fifty billion.
pub fn parse_count(text: &str) -> Result<u64, String> {
    let scaled = COUNT_UNITS.into_iter().find_map(|(size, unit)| Some((text.strip_suffix(unit)?, size)));
    let (digits, size) = scaled.unwrap_or((text, 1.0));
    let number = digits.parse::<f64>().map(|number| (number * size).round());
    let number = number.ok().filter(|number| (1.0..1e18).contains(number));
    number.map(|number| number as u64).ok_or("give a positive number, such as 500000, 20M or 1.5B".into())
}

//! TensorBoard's event files: `Event` protocol buffers in TFRecord frames. Only scalars are written.

use prost::Message;

/// The field numbers are those of TensorFlow's `event.proto` and `summary.proto`.
#[derive(Message)]
struct Event {
    #[prost(double, tag = "1")]
    wall_time: f64,
    #[prost(int64, tag = "2")]
    step: i64,
    #[prost(string, optional, tag = "3")]
    file_version: Option<String>,
    #[prost(message, optional, tag = "5")]
    summary: Option<Summary>,
    #[prost(message, optional, tag = "7")]
    session_log: Option<SessionLog>,
}

#[derive(Message)]
struct SessionLog {
    #[prost(int32, tag = "1")]
    status: i32,
}

const SESSION_START: i32 = 1;

#[derive(Message)]
struct Summary {
    #[prost(message, repeated, tag = "1")]
    values: Vec<Value>,
}

#[derive(Message)]
struct Value {
    #[prost(string, tag = "1")]
    tag: String,
    #[prost(float, optional, tag = "2")]
    simple_value: Option<f32>,
}

/// What an event file begins with.
pub fn header(unix_s: u64) -> Vec<u8> {
    record(&Event {
        wall_time: unix_s as f64,
        file_version: Some("brain.Event:2".into()),
        ..Event::default()
    })
}

/// Has TensorBoard forget all that it has read from this step on.
pub fn restart(unix_s: u64, step: u64) -> Vec<u8> {
    let session_log = Some(SessionLog { status: SESSION_START });
    record(&Event { wall_time: unix_s as f64, step: step as i64, session_log, ..Event::default() })
}

pub fn scalars(unix_s: u64, step: u64, scalars: impl Iterator<Item = (String, f32)>) -> Vec<u8> {
    let values = scalars.map(|(tag, value)| Value { tag, simple_value: Some(value) }).collect();
    let summary = Some(Summary { values });
    record(&Event { wall_time: unix_s as f64, step: step as i64, summary, ..Event::default() })
}

fn record(event: &Event) -> Vec<u8> {
    let data = event.encode_to_vec();
    let length = (data.len() as u64).to_le_bytes();
    [&length[..], &masked_crc(&length), &data, &masked_crc(&data)].concat()
}

fn masked_crc(bytes: &[u8]) -> [u8; 4] {
    crc32c::crc32c(bytes).rotate_right(15).wrapping_add(0xa282_ead8).to_le_bytes()
}

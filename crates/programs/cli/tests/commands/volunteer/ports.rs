//! The node's two ports, when other programs have a hand in them.

use std::io::Read;
use std::net::TcpStream;

use super::*;

#[test]
fn a_founder_whose_port_is_taken_at_one_start_says_so_and_has_it_again_at_the_next() {
    let workspace = Workspace::new();
    let port = workspace.swarm(0)[0].json("status")["port"].clone();
    let other_program = UdpSocket::bind(format!("127.0.0.1:{port}")).unwrap();
    let status = workspace.join("founder", "").json("status");
    assert!(status["port"] != port && status["troubles"].to_string().contains(&format!("{port} is taken")));
    drop(other_program);
    assert_eq!(workspace.join("founder", "").json("status")["port"], port);
}

#[test]
fn a_node_that_cant_have_its_address_when_it_wakes_tries_again() {
    let workspace = Workspace::new();
    let (nodes, port) = (workspace.swarm(0), free_port());
    let node = workspace.start("ada", &format!("{} --port {port} --idle-minutes 600", nodes[0].invite()));
    node.until("it rests", |status| status["state"] != "joining");
    let other_program = UdpSocket::bind(("127.0.0.1", port)).unwrap();
    node.json("limits --idle-minutes none");
    node.until("it says why it rests", |status| status["troubles"].to_string().contains("is taken"));
    drop(other_program);
    node.until("it has joined", |status| status["node"].is_object() && status["port"] == port);
}

#[test]
fn idle_connections_to_the_page_make_way_for_new_ones() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(0);
    let page = nodes[0].json("status")["page"].as_str().unwrap().split('/').nth(2).unwrap().to_owned();
    let mut idle = Vec::from_iter((0..100).map(|_| TcpStream::connect(&page).unwrap()));
    assert!(nodes[0].json("status")["node"].is_object());
    idle[0].set_read_timeout(Some(PATIENCE)).unwrap();
    assert_eq!(idle[0].read(&mut [0]).unwrap(), 0);
}

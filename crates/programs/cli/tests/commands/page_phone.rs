//! The page on a phone, and its map.

use super::browser::Browser;
use super::*;

/// A point of the viewport that is well inside one of the map's cells.
const CELL: &str = "{
    const canvas = $('#grid');
    canvas.scrollIntoView({block: 'center'});
    const [box, scale] = [canvas.getBoundingClientRect(), devicePixelRatio];
    const row = canvas.getContext('2d').getImageData(0, 12 * scale, canvas.width, 1).data;
    ({x: box.x + row.findIndex((value) => value > 0) / 4 / scale + 8, y: box.y + 12})
}";

#[test]
fn a_long_name_fits_a_phone_and_a_tap_names_an_expert_whose_colour_is_its_traffic() {
    let workspace = Workspace::new();
    workspace.init(&format!("--data text --name {}", "W".repeat(60)));
    let founder = workspace.join("founder", "--key run --found");
    let mut browser = Browser::open(&workspace);
    browser.set_width(360);
    browser.go(founder.json("status")["page"].as_str().unwrap());
    browser.until("$('#running').textContent == '8'");
    assert_eq!(browser.eval("document.documentElement.scrollWidth"), 360);

    let cell = browser.eval(CELL);
    browser.tap(cell);
    browser
        .until("dispatchEvent(new Event('resize')) && $('#pointed').textContent.startsWith('0.0: running')");

    // The first is on a slow host, whose link it fills.
    let parts = "[['0.0', 0.9, 50], ['0.1', 0.1, 150], ['0.2', 0.1, 100], ['trunk.0', 0.5, 9000]]";
    let parts = format!("{parts}.map(([name, load, bytes_per_s]) => ({{name, load, bytes_per_s}}))");
    let heats = browser.eval(&format!("import('/grid.js').then((grid) => grid.heatsOf({parts}))"));
    assert_eq!(heats, serde_json::json!([0.25, 0.75, 0.5, 0.5]));
    assert_eq!(browser.exceptions, [] as [Value; 0]);
}

//! What a web page can make a browser send to a server that has no keys.

use serde_json::json;

use super::{Target, status_of};

const BROWSER: &str = "User-Agent: Mozilla/5.0\r\nAccept-Language: en\r\n";

fn status(target: &Target, call: &str, headers: &str) -> u16 {
    let body = if call.starts_with("POST") { r#"{"ids": [1]}"# } else { "" };
    let length = body.len();
    let request = format!("{call} HTTP/1.1\r\n{headers}Content-Length: {length}\r\n\r\n{body}");
    status_of(&target.send(request.as_bytes()))
}

#[test]
fn a_foreign_page_can_neither_change_nor_read_anything() {
    let target = Target::start(&[]);
    for headers in [
        "Host: evil.example\r\nOrigin: http://evil.example\r\nContent-Type: text/plain\r\n",
        "Host: localhost:7700\r\nOrigin: https://evil.example\r\nSec-Fetch-Site: cross-site\r\n",
        "Host: localhost:7700\r\nOrigin: http://localhost:3000\r\n",
        "Host: localhost:7700\r\nOrigin: null\r\n",
        "Host: 127.0.0.1\r\nOrigin: http://127.0.0.1.evil.example\r\n",
        // A form, from a browser too old to send `Origin`.
        "Host: localhost:7700\r\nAccept-Language: en\r\nContent-Type: text/plain\r\n",
    ] {
        assert_eq!(status(&target, "POST /v1/collections/c/delete", headers), 403, "{headers}");
    }
    // After DNS rebinding a read is same-origin, and so has no `Origin`.
    for disguise in [BROWSER, "User-Agent: curl/8\r\nAccept-Language: \r\n"] {
        let headers = format!("Host: evil.example:7700\r\n{disguise}");
        assert_eq!(status(&target, "GET /v1/collections", &headers), 403, "{headers}");
    }
    assert_eq!(target.http().post("c", "get", json!({"ids": [1]})).ok()["points"][0]["id"], 1);
}

#[test]
fn programs_may_use_any_name_and_the_status_page_any_known_one() {
    let target = Target::start(&["--allow-host=trellis.example"]);
    let page = |host: &str, origin: &str| format!("{BROWSER}Host: {host}\r\nOrigin: {origin}\r\n");
    for headers in [
        "Host: db.corp.example\r\nContent-Type: application/x-www-form-urlencoded\r\n".to_owned(),
        "Host: db.corp.example\r\nAccept-Language: *\r\nSec-Fetch-Mode: cors\r\n".to_owned(),
        page("localhost:7700", "http://localhost:7700"),
        page("[::1]:7700", "http://[::1]:7700"),
        page("10.1.2.3:7700", "http://10.1.2.3:7700"),
        page("host3:7700", "http://host3:7700"),
        // Behind a proxy that keeps `Host`, and behind two that rewrite it.
        page("trellis.example", "https://trellis.example"),
        page("127.0.0.1:7700", "http://trellis.example:8080"),
        page("127.0.0.1:7700", "https://other.example") + "Sec-Fetch-Site: same-origin\r\n",
    ] {
        assert_eq!(status(&target, "POST /v1/collections/c/get", &headers), 200, "{headers}");
    }
    let lookalike = page("localhost", "http://trellis.example.evil.example");
    assert_eq!(status(&target, "POST /v1/collections/c/get", &lookalike), 403);
}

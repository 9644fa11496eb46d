//! A client that assumes nothing about the API.

use std::io::{BufRead, BufReader};
use std::time::Duration;

use serde_json::{Value, json};
use ureq::http::{HeaderMap, Request, Response};
use ureq::{Agent, Body};

use crate::support::{Fleet, eventually};

#[derive(Clone)]
pub struct Caller {
    pub url: String,
    headers: Vec<(&'static str, String)>,
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub headers: HeaderMap,
    pub text: String,
}

impl Caller {
    pub fn outsider(fleet: &Fleet, node: usize) -> Caller {
        Caller { url: format!("http://{}", fleet.nodes[node].api), headers: Vec::new() }
    }

    pub fn operator(fleet: &Fleet, node: usize) -> Caller {
        Caller::outsider(fleet, node).bearing(&fleet.nodes[node].token)
    }

    pub fn bearing(&self, token: &str) -> Caller {
        self.with("Authorization", &format!("Bearer {token}"))
    }

    pub fn with(&self, header: &'static str, value: &str) -> Caller {
        let mut caller = self.clone();
        caller.headers.push((header, value.into()));
        caller
    }

    pub fn get(&self, path: &str) -> Answer {
        self.send("GET", path, "")
    }

    pub fn propose(&self, decision: &Value) -> Answer {
        self.send("POST", "/v1/decisions", &decision.to_string())
    }

    pub fn send(&self, method: &str, path: &str, body: &str) -> Answer {
        let (head, mut body) = self.open(method, path, body).into_parts();
        let text = body.read_to_string().unwrap();
        Answer { status: head.status.as_u16(), headers: head.headers, text }
    }

    /// Each event's id and record.
    pub fn stream(&self, query: &str) -> impl Iterator<Item = (String, Value)> + use<> {
        let response = self.open("GET", &format!("/v1/order/stream{query}"), "");
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        assert_eq!(response.headers()["x-accel-buffering"], "no");
        let mut id = String::new();
        BufReader::new(response.into_body().into_reader()).lines().filter_map(move |line| {
            match line.unwrap().split_once(": ")? {
                ("id", value) => id = value.into(),
                ("data", record) => return Some((id.clone(), record.parse().unwrap())),
                _ => {}
            }
            None
        })
    }

    #[track_caller]
    pub fn outcome(&self, record: &Value) -> Value {
        let path = format!("/v1/decisions/{}?wait=5&stale=true", record["id"].as_str().unwrap());
        eventually("an outcome", || {
            let record = self.get(&path).json();
            ["final", "refused"].map(Value::from).contains(&record["status"]).then_some(record)
        })
    }

    #[track_caller]
    pub fn grant(&self, decision: Value) -> Value {
        let record = self.outcome(&self.propose(&decision).expect(202));
        assert_eq!(record["status"], "final", "{record}");
        record
    }

    fn open(&self, method: &str, path: &str, body: &str) -> Response<Body> {
        let config = Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent = config.timeout_global(Some(Duration::from_secs(120))).build().new_agent();
        let request = Request::builder().method(method).uri(format!("{}{path}", self.url));
        let request = self.headers.iter().fold(request, |it, (name, text)| it.header(*name, text));
        match body {
            "" => agent.run(request.body(()).unwrap()).unwrap(),
            _ => agent.run(request.body(body).unwrap()).unwrap(),
        }
    }
}

impl Answer {
    #[track_caller]
    pub fn json(&self) -> Value {
        self.text.parse().unwrap_or_else(|_| panic!("not JSON: {self:?}"))
    }

    #[track_caller]
    pub fn expect(&self, status: u16) -> Value {
        assert_eq!(self.status, status, "{}", self.text);
        self.json()
    }

    /// Checks that it is an RFC 9457 problem with this status and code.
    #[track_caller]
    pub fn problem(&self, status: u16, code: &str) -> Value {
        let problem = self.expect(status);
        assert_eq!(self.headers["content-type"], "application/problem+json");
        assert_eq!((&problem["status"], &problem["code"]), (&json!(status), &json!(code)));
        assert!(problem["title"].is_string() && problem["detail"].is_string(), "{problem}");
        problem
    }
}

#[track_caller]
pub fn time(value: &Value) -> jiff::Timestamp {
    value.as_str().and_then(|text| text.parse().ok()).expect("an RFC 3339 time")
}

/// Every route that the node's own description lists, as its method and a path to try.
pub fn described_routes(caller: &Caller) -> Vec<(String, String)> {
    let description = caller.get("/openapi.json").expect(200);
    let mut routes = Vec::new();
    for (path, methods) in description["paths"].as_object().unwrap() {
        let path = path.replace("{id}", &"0".repeat(64));
        let methods = methods.as_object().unwrap().keys();
        routes.extend(methods.map(|method| (method.to_uppercase(), path.clone())));
    }
    routes
}

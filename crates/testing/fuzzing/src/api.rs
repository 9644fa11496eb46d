//! Requests to a running node, through the whole API from the token check to the disk.
//!
//! The node is a fleet of one, and is kept from input to input. So an input that fails may need
//! those before it to fail again.

use std::cell::RefCell;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes, to_bytes};
use axum::http::{Request, StatusCode, header};
use tempfile::TempDir;
use tidewatch_api_types::{History, OrderPage, Problem, Readings, Record, Status};
use tidewatch_cli::print;
use tidewatch_fleet::{Crypto, Genesis, Hash, trial};
use tidewatch_ledger::Approved;
use tidewatch_node::Node;
use tidewatch_server::api;
use tidewatch_server::runtime::{Handle, Runtime};
use tidewatch_storage::folder::tokens::{Role, Tokens};
use tidewatch_storage::folder::{Config, Folder};
use tower::ServiceExt;

/// Some requests are meant to wait, and streams never end. The client hangs up on those.
const PATIENCE: Duration = Duration::from_millis(40);
/// For requests that must be answered, on a busy machine too.
const LONG_PATIENCE: Duration = Duration::from_secs(120);

thread_local!(static SERVER: RefCell<Server> = RefCell::new(Server::start()));

/// The input is a line with the method and the path, a line for each header, an empty line and the
/// body. `$ID` stands for the last decision that was taken, and a token is added if none is.
pub fn run(input: &[u8]) {
    read_as_answer(input);
    SERVER.with_borrow_mut(|server| server.ask(input, PATIENCE));
}

/// As the command line reads what a node has sent it.
fn read_as_answer(input: &[u8]) {
    if let Ok(record) = serde_json::from_slice::<Record>(input) {
        let _ = (print::decision(&record), print::time(record.made));
    }
    let _ = (serde_json::from_slice::<Status>(input), serde_json::from_slice::<Problem>(input));
    let _ = (serde_json::from_slice::<OrderPage>(input), serde_json::from_slice::<History>(input));
    let _ = serde_json::from_slice::<Readings>(input);
}

struct Server {
    router: Router,
    executor: tokio::runtime::Runtime,
    handle: Handle,
    node: Option<JoinHandle<()>>,
    token: String,
    last_id: Hash,
    _dir: TempDir,
}

fn genesis() -> Genesis {
    trial::genesis(&[1])
}

impl Server {
    fn start() -> Server {
        let (dir, genesis, key) = (tempfile::tempdir().unwrap(), genesis(), trial::member_key(0));
        let (folder, anywhere) = (Folder::new(dir.path()), "127.0.0.1:0");
        let config = serde_json::json!({
            "peer": anywhere, "api": anywhere, "up_kbit": 20_000, "down_kbit": 20_000,
        });
        let config: Config = serde_json::from_value(config).unwrap();
        folder.create(&config, &genesis, &key).unwrap();
        folder.create_data(&genesis, &key.public()).unwrap();
        let token = Tokens::at(dir.path()).issue("fuzzer", Role::Operator).unwrap();

        let ((tell, started), served) = (mpsc::channel(), folder.clone());
        let node = thread::spawn(move || {
            let runtime = Runtime::start(&folder, &config, Box::new(Node::step)).unwrap();
            tell.send(runtime.handle()).unwrap();
            runtime.run().expect("no request stops the node");
        });
        let handle: Handle = started.recv().unwrap();
        let executor = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let router = executor.block_on(async { api::start(served, handle.clone()) }).unwrap();
        let (node, last_id) = (Some(node), Hash::ZERO);
        let mut server = Server { router, executor, handle, node, token, last_id, _dir: dir };
        // Until it is live, most reads get no further than being told so.
        let is_live = |_| {
            thread::sleep(Duration::from_millis(100));
            server
                .ask(b"GET /v1/lockouts\n\n", LONG_PATIENCE)
                .is_some_and(|(it, _)| it.is_success())
        };
        assert!((0..1200).any(is_live), "a fleet of one is soon live");
        server
    }

    fn request(&self, input: &[u8]) -> Option<Request<Body>> {
        let text = String::from_utf8_lossy(input).replace("$ID", &self.last_id.to_string());
        let (head, body) = text.split_once("\n\n")?;
        let mut lines = head.lines();
        let (method, path) = lines.next()?.split_once(' ')?;
        let request = Request::builder().method(method).uri(path);
        let headers = lines.filter_map(|line| line.split_once(": "));
        let request = headers.fold(request, |request, (name, value)| request.header(name, value));
        let request = request.header(header::AUTHORIZATION, format!("Bearer {}", self.token));
        request.body(body.to_owned().into()).ok()
    }

    /// Every failure must be a [`Problem`], and none the node's own fault.
    fn ask(&mut self, input: &[u8], patience: Duration) -> Option<(StatusCode, Bytes)> {
        let request = self.request(input)?;
        let wants_body = request.method() != "HEAD";
        let answer = async {
            let response = self.router.clone().oneshot(request).await.unwrap();
            (response.status(), to_bytes(response.into_body(), usize::MAX).await.unwrap())
        };
        let answer = self.executor.block_on(async { tokio::time::timeout(patience, answer).await });
        assert!(self.node.as_ref().is_some_and(|node| !node.is_finished()));
        let (status, body) = answer.ok()?;
        assert_ne!(status, StatusCode::INTERNAL_SERVER_ERROR);
        if status == StatusCode::ACCEPTED {
            self.last_id = serde_json::from_slice::<Record>(&body).unwrap().id;
        } else if status.as_u16() >= 400 && wants_body && !body.is_empty() {
            serde_json::from_slice::<Problem>(&body).unwrap();
        }
        Some((status, body))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.handle.stop();
        let _ = self.node.take().map(JoinHandle::join);
    }
}

/// Requests that succeed when they are made in turn.
const SOUND: [&str; 17] = [
    "GET /v1/status\n\n",
    "GET /v1/whoami\n\n",
    "POST /v1/decisions\nIdempotency-Key: k\n\n\
     {\"kind\":\"lockout\",\"turbine\":\"T1\",\"reason\":\"blade\",\"expires_in_s\":600}",
    "GET /v1/decisions/$ID?wait=100.5&stale=true\n\n",
    "POST /v1/decisions\n\n{\"kind\":\"dispatch\",\"lockout\":\"$ID\",\"crew\":\"C1\"}",
    "POST /v1/observed\n\n{\"updates\":[{\"key\":\"p001/a\",\"set\":1.5},{\"key\":\"fleet/b\",\
     \"add\":-2},{\"key\":\"p001/c\",\"insert\":\"x\"},{\"key\":\"p001/c\",\"remove\":\"x\"}]}",
    "GET /v1/observed?prefix=p001/&after=70&stale=true\n\n",
    "GET /v1/observed?key=fleet/b&stale=true\n\n",
    "GET /v1/observed/history?key=p001/a&author=p001&from=2020-01-01T00:00:00Z&stale=true\n\n",
    "GET /v1/observed/history?key=fleet/b&stale=true\n\n",
    "GET /v1/order?after=0&stale=true\n\n",
    "GET /v1/pending?after=$ID&stale=true\n\n",
    "GET /v1/lockouts?stale=true\n\n",
    "GET /v1/members?stale=true\n\n",
    "GET /v1/equivocations?stale=true\n\n",
    "GET /metrics\n\n",
    "GET /\n\n",
];

pub fn seeds() -> Vec<Vec<u8>> {
    let others = [
        "POST /v1/decisions\n\n{\"kind\":\"clear\",\"dispatch\":\"$ID\"}",
        "POST /v1/decisions\n\n{\"kind\":\"release\",\"lockout\":\"$ID\"}",
        "GET /v1/decisions/$ID/proof\n\n",
        "POST /v1/drafts\n\n{\"kind\":\"override\",\"lockout\":\"$ID\",\"remove\":[\"ada\"],\"reason\":\"why\"}",
        "POST /v1/drafts\n\n{\"kind\":\"withdraw\",\"decision\":\"$ID\"}",
        "POST /v1/drafts/$ID/signatures\n\n{\"person\":\"ada\",\"passkey\":{\"authenticatorData\":\"AA\",\"clientDataJSON\":\"AA\",\"signature\":\"AA\"}}",
        "POST /v1/turbines/T1/isolation\n\n{\"lockout\":\"$ID\",\"isolated\":true}",
        "POST /v1/listening\n\n{\"bridge\":\"b\",\"turbines\":[{\"turbine\":\"T1\",\"connection\":7}]}",
        "GET /v1/lockouts/T1?stale=true\n\n",
        "GET /v1/alarms?stale=true\n\n",
        "GET /v1/order.csv?turbine=t-1&from=2027-01-01T00:00:00Z&stale=true\n\n",
        "GET /v1/checkpoint\n\n",
        "GET /v1/observed/history?key=fleet/b&after=00000105010000000000000000000000&stale=true\n\n",
        "GET /v1/order/stream?after=0\nLast-Event-ID: 1\n\n",
        "GET /v1/observed/stream?prefix=p&after=1f-2\nLast-Event-ID: 1f-3\n\n",
        "GET /v1/status\nAuthorization: Bearer tw_wrong\n\n",
    ];
    let (crypto, stewards) = (Crypto::new(genesis().fleet()), [0, 1].map(trial::steward_key));
    let motions = crate::files::motions().into_iter().map(|motion| {
        let approved = Approved::by(&crypto, motion, &stewards);
        let body = serde_json::json!({"kind": "motion", "approved": approved});
        format!("POST /v1/decisions\n\n{body}").into()
    });
    let mut server = Server::start();
    let answers = SOUND.iter().filter_map(|it| server.ask(it.as_bytes(), LONG_PATIENCE));
    let answers: Vec<_> = answers.collect();
    assert!(answers.iter().all(|(status, _)| status.is_success()), "{answers:?}");
    let answers =
        answers.into_iter().map(|(_, body)| body.into()).filter(|it: &Vec<_>| it[0] == b'{');
    SOUND.into_iter().chain(others).map(Vec::from).chain(motions).chain(answers).collect()
}

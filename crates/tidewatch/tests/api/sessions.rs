use serde_json::{Value, json};
use tidewatch_client::ClientError;

use crate::support::Fleet;

#[test]
fn no_client_writes_the_nodes_list_of_sessions() {
    let mut fleet = Fleet::found(1);
    fleet.start_all();
    fleet.await_state(0, "live");
    let write = |key: &str, op: &str, it: Value| {
        fleet.client(0).post::<Value>("/v1/observed", &json!({"updates": [{"key": key, op: it}]}))
    };
    for (op, it) in
        [("set", json!("7")), ("add", json!(1)), ("insert", json!("7")), ("mark", json!("bad"))]
    {
        let answer = write("p001/$sessions", op, it);
        assert!(matches!(&answer, Err(ClientError::Problem(it)) if it.status < 500), "{answer:?}");
    }
    write("p001/$sessions", "delete", json!(true)).unwrap();
    write("p001/plant/$sessions", "set", json!("7")).unwrap();
}

//! MQTT 3.1.1, in which a broker acknowledges a message that it refuses like any other.

use anyhow::Result;
use rumqttc::{
    AsyncClient, Event, Incoming, LastWill, MqttOptions, Outgoing, Publish, QoS, SubscribeFilter,
    Transport,
};

use super::broker::{
    Broker, Delivery, Events, KEEP_ALIVE, Message, OnDisconnect, PACKET_BYTES_MAX, Packet,
    REQUESTS_MAX, Requests, Retention, Terms, Welcome, in_order,
};

pub fn connect(
    broker: &Broker,
    (address, transport): (String, Transport),
    id: String,
    on_disconnect: OnDisconnect,
) -> (Box<dyn Requests>, Events) {
    let mut options = MqttOptions::new(id, address, broker.port);
    options
        .set_transport(transport)
        .set_keep_alive(KEEP_ALIVE)
        .set_manual_acks(true)
        .set_max_packet_size(PACKET_BYTES_MAX as usize, PACKET_BYTES_MAX as usize);
    if let Some((user, password)) = &broker.login {
        options.set_credentials(user, password);
    }
    match on_disconnect {
        OnDisconnect::Forget => options.set_clean_session(true),
        OnDisconnect::Queue => options.set_clean_session(false),
        OnDisconnect::Retain { topic, payload } => {
            options.set_last_will(LastWill::new(topic, payload, QoS::AtLeastOnce, true))
        }
    };
    let (client, mut connection) = AsyncClient::new(options, REQUESTS_MAX);
    connection.network_options.set_tcp_nodelay(true);
    let runtime = broker.runtime.clone();
    let events = in_order(move || {
        runtime.block_on(connection.poll()).map(packet).map_err(|error| {
            (connection.state.events.drain(..).filter_map(packet).collect(), error.into())
        })
    });
    (Box::new(client), events)
}

fn packet(event: Event) -> Option<Packet> {
    let packet = match event {
        Event::Incoming(packet) => packet,
        Event::Outgoing(Outgoing::Publish(1..) | Outgoing::Subscribe(_)) => {
            return Some(Packet::Asked);
        }
        Event::Outgoing(_) => return None,
    };
    Some(match packet {
        Incoming::ConnAck(answer) => {
            Packet::Welcome(Welcome { is_resumed: answer.session_present, ..Welcome::default() })
        }
        Incoming::SubAck(answer) => {
            let granted = rumqttc::SubscribeReasonCode::Success(QoS::AtLeastOnce);
            Packet::Subscribed {
                at_least_once: answer.return_codes.iter().all(|it| *it == granted),
            }
        }
        Incoming::PubAck(_) => Packet::Published { refusal: None },
        Incoming::Publish(Publish { topic, payload, retain, dup, pkid, .. }) => Packet::Message(
            Message::new(topic, payload, Retention::of_flag(retain), pkid).resent(dup),
        ),
        _ => Packet::Alive,
    })
}

impl Requests for AsyncClient {
    fn subscribe_on(&self, filters: Vec<String>, _: Terms) -> Result<()> {
        let filters = filters.into_iter().map(|it| SubscribeFilter::new(it, QoS::AtLeastOnce));
        Ok(self.try_subscribe_many(filters)?)
    }

    fn unsubscribe(&self, filter: &str) -> Result<()> {
        Ok(self.try_unsubscribe(filter)?)
    }

    fn publish(&self, topic: &str, payload: Vec<u8>, delivery: Delivery) -> Result<()> {
        let qos = if delivery == Delivery::AtMostOnce { QoS::AtMostOnce } else { QoS::AtLeastOnce };
        Ok(self.try_publish(topic, qos, matches!(delivery, Delivery::Retained(_)), payload)?)
    }

    fn acknowledge(&self, pkid: u16) -> Result<()> {
        Ok(self.try_ack(&Publish { pkid, ..Publish::new("", QoS::AtLeastOnce, "") })?)
    }
}

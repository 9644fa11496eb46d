//! MQTT 5, in which a broker says when it refuses a message, and a retained one can expire.

use anyhow::Result;
use rumqttc::v5::mqttbytes::QoS;
use rumqttc::v5::mqttbytes::v5::{
    Filter, LastWill, PubAckReason, Publish, PublishProperties, RetainForwardRule,
    SubscribeProperties, SubscribeReasonCode,
};
use rumqttc::v5::{AsyncClient, Event, Incoming, MqttOptions};
use rumqttc::{Outgoing, Transport};

use super::broker::{
    Broker, Delivery, Events, IN_FLIGHT_MAX, KEEP_ALIVE, Message, OnDisconnect, PACKET_BYTES_MAX,
    Packet, REQUESTS_MAX, Requests, Retention, Terms, Welcome, in_order,
};

pub fn connect(
    broker: &Broker,
    (address, transport): (String, Transport),
    id: String,
    on_disconnect: OnDisconnect,
) -> (Box<dyn Requests>, Events) {
    let mut options = MqttOptions::new(id, address, broker.port);
    let mut network = options.network_options();
    network.set_tcp_nodelay(true);
    options
        .set_network_options(network)
        .set_transport(transport)
        .set_keep_alive(KEEP_ALIVE)
        .set_manual_acks(true)
        .set_outgoing_inflight_upper_limit(IN_FLIGHT_MAX as u16)
        .set_receive_maximum(Some(IN_FLIGHT_MAX as u16))
        .set_max_packet_size(Some(PACKET_BYTES_MAX));
    if let Some((user, password)) = &broker.login {
        options.set_credentials(user, password);
    }
    match on_disconnect {
        OnDisconnect::Forget => options.set_clean_start(true),
        OnDisconnect::Queue => {
            options.set_clean_start(false).set_session_expiry_interval(Some(u32::MAX))
        }
        OnDisconnect::Retain { topic, payload } => {
            options.set_last_will(LastWill::new(topic, payload, QoS::AtLeastOnce, true, None))
        }
    };
    let (client, mut connection) = AsyncClient::new(options, REQUESTS_MAX);
    let runtime = broker.runtime.clone();
    let events = in_order(move || {
        // A broker may turn the keep-alive off, and the library would then give it no time to answer.
        if connection.options.keep_alive().is_zero() {
            connection.options.set_keep_alive(KEEP_ALIVE);
        }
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
        Incoming::ConnAck(answer) => Packet::Welcome(Welcome {
            is_resumed: answer.session_present,
            has_subscription_ids: answer
                .properties
                .is_none_or(|it| it.subscription_identifiers_available != Some(0)),
        }),
        Incoming::SubAck(answer) => {
            let granted = SubscribeReasonCode::Success(QoS::AtLeastOnce);
            Packet::Subscribed {
                at_least_once: answer.return_codes.iter().all(|it| *it == granted),
            }
        }
        Incoming::PubAck(answer) => Packet::Published {
            refusal: match answer.reason {
                PubAckReason::Success | PubAckReason::NoMatchingSubscribers => None,
                reason => Some(format!("{reason:?}")),
            },
        },
        Incoming::Publish(Publish { topic, payload, retain, dup, pkid, properties, .. }) => {
            let topic = String::from_utf8_lossy(&topic).into_owned();
            let mut message = Message::new(topic, payload, Retention::of_flag(retain), pkid);
            message.subscription_id =
                properties.and_then(|mut it| it.subscription_identifiers.pop());
            Packet::Message(message.resent(dup))
        }
        _ => Packet::Alive,
    })
}

impl Requests for AsyncClient {
    fn subscribe_on(&self, filters: Vec<String>, terms: Terms) -> Result<()> {
        let filter = |it| Filter {
            preserve_retain: terms.keeps_flags,
            retain_forward_rule: match terms.fetches {
                true => RetainForwardRule::OnEverySubscribe,
                false => RetainForwardRule::Never,
            },
            ..Filter::new(it, if terms.at_least_once { QoS::AtLeastOnce } else { QoS::AtMostOnce })
        };
        let properties = SubscribeProperties { id: terms.id, user_properties: Vec::new() };
        Ok(self.try_subscribe_many_with_properties(filters.into_iter().map(filter), properties)?)
    }

    fn unsubscribe(&self, filter: &str) -> Result<()> {
        Ok(self.try_unsubscribe(filter)?)
    }

    fn publish(&self, topic: &str, payload: Vec<u8>, delivery: Delivery) -> Result<()> {
        let (qos, life_s) = match delivery {
            Delivery::AtMostOnce => (QoS::AtMostOnce, None),
            Delivery::AtLeastOnce => (QoS::AtLeastOnce, None),
            Delivery::Retained(life_s) => (QoS::AtLeastOnce, Some(life_s)),
        };
        let properties =
            PublishProperties { message_expiry_interval: life_s, ..Default::default() };
        Ok(self.try_publish_with_properties(topic, qos, life_s.is_some(), payload, properties)?)
    }

    fn ping(&self) -> Result<()> {
        Ok(self.try_unsubscribe("tidewatch-probe/none")?)
    }

    fn acknowledge(&self, pkid: u16) -> Result<()> {
        Ok(self.try_ack(&Publish { pkid, ..Publish::new("", QoS::AtLeastOnce, "", None) })?)
    }
}

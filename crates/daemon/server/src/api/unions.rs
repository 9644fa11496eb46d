//! Describing a tagged enum so that client generators can use it.
//!
//! An enum that is flattened beside common fields is derived as "all of: one of these nameless
//! objects, and those fields", which is right and which generators refuse. This rewrites it as a
//! choice between named objects that each have every field, told apart by their `kind`.

use serde_json::{Map, Value, json};

const TAG: &str = "kind";
const SCHEMAS: &str = "#/components/schemas/";

/// `whole` names the struct, and `choice` the enum that is flattened into it. The variant whose tag
/// is `lockout` becomes `LockoutRequest`.
pub fn spell_out(schemas: &mut Map<String, Value>, whole: &str, choice: &str) -> Option<()> {
    let (choice, derived) = (schemas.remove(choice)?, schemas.remove(whole)?);
    let (common, mut mapping) = (&derived["allOf"][1], Map::new());
    for mut variant in choice["oneOf"].as_array()?.clone() {
        let tag = variant["properties"][TAG]["enum"][0].as_str()?.to_owned();
        variant["properties"].as_object_mut()?.extend(common["properties"].as_object()?.clone());
        variant["properties"][TAG] = json!({"type": "string", "const": tag, "default": tag});
        let capitalised = tag.split('_').map(|word| word[..1].to_uppercase() + &word[1..]);
        let name = capitalised.collect::<String>() + "Request";
        mapping.insert(tag, format!("{SCHEMAS}{name}").into());
        schemas.insert(name, variant);
    }
    let variants: Vec<_> = mapping.values().map(|target| json!({"$ref": target})).collect();
    let union = json!({
        "description": derived["description"],
        "oneOf": variants,
        "discriminator": {"propertyName": TAG, "mapping": mapping},
    });
    schemas.insert(whole.into(), union);
    Some(())
}

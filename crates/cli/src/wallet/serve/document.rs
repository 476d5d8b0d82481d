//! Finishing the OpenAPI document, so that generators make typed clients from it.

use serde_json::{Map, Value, json};

const DECIMAL: &str = r"^[0-9]{1,19}(\.[0-9]{1,18})?$";
/// The forms that are always understood, by the name of a call's field.
const PATTERNS: [(&str, &str); 9] = [
    ("amount", r"^([0-9]{1,19}(\.[0-9]{1,18})?|all)$"),
    ("price", DECIMAL),
    ("limit", DECIMAL),
    ("slippage", r"^[0-9]{1,2}(\.[0-9]{1,4})?%$"),
    ("expires", "^[1-9][0-9]{0,8}(ms|s|m|h|d)$"),
    ("after", "^[1-9][0-9]{0,8}(ms|s|m|h|d)$"),
    ("market", "^[A-Za-z0-9]{1,32}/[A-Za-z0-9]{1,32}$"),
    ("id", "^[0-9a-f]{1,16}$"),
    ("request_id", "^[!-~]{1,200}$"),
];

pub fn finish(mut document: Value) -> Value {
    let schemas = document["components"]["schemas"].clone();
    flatten(&mut document, &schemas);
    for schema in members(&mut document["components"]["schemas"]) {
        // Only what is read forbids other fields.
        if schema["additionalProperties"] == false {
            for (name, pattern) in PATTERNS {
                let field = schema["properties"].get_mut(name);
                field.into_iter().for_each(|field| field["pattern"] = pattern.into());
            }
        }
    }
    let failure = json!({ "$ref": "#/components/schemas/FailureReport" });
    for call in members(&mut document["paths"]).flat_map(members) {
        for (status, description) in [
            ("401", "The token is missing or wrong"),
            ("403", "The caller is a web page, or --trade-only forbids the call"),
            ("413", "The body is too large"),
        ] {
            let content = json!({ "application/json": { "schema": failure } });
            call["responses"][status] = json!({ "description": description, "content": content });
        }
    }
    document
}

fn members(value: &mut Value) -> impl Iterator<Item = &mut Value> {
    value.as_object_mut().into_iter().flat_map(Map::values_mut)
}

/// Turns each `allOf` into one object, as generators cannot nest them.
fn flatten(value: &mut Value, schemas: &Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| flatten(item, schemas)),
        Value::Object(fields) => fields.values_mut().for_each(|field| flatten(field, schemas)),
        _ => return,
    }
    let Some(Value::Array(parts)) = value.as_object_mut().and_then(|it| it.remove("allOf")) else {
        return;
    };
    let (mut properties, mut required) = (Map::new(), Vec::new());
    for mut part in parts {
        if let Some((_, name)) = part["$ref"].as_str().and_then(|it| it.rsplit_once('/')) {
            part = schemas[name].clone();
            flatten(&mut part, schemas);
        }
        properties.extend(part["properties"].as_object().cloned().unwrap_or_default());
        required.extend(part["required"].as_array().cloned().unwrap_or_default());
    }
    (value["type"], value["properties"], value["required"]) =
        ("object".into(), properties.into(), required.into());
}

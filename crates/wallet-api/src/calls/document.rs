//! Finishing the OpenAPI document, so that generators make typed clients from it.

use serde_json::{Map, Value, json};

/// Above zero.
macro_rules! decimal {
    () => {
        r"[1-9][0-9]{0,18}(\.[0-9]{1,18})?|0\.0{0,17}[1-9][0-9]{0,17}"
    };
}
const DURATION: &str = "[1-9][0-9]{0,8}(ms|s|m|h|d)";
/// The forms that are always understood, by the name of a call's field or parameter.
const PATTERNS: [(&str, &str); 13] = [
    ("amount", concat!(decimal!(), "|all")),
    ("price", decimal!()),
    ("limit", decimal!()),
    ("stop", decimal!()),
    ("exchange", "exchange-[0-9]{1,9}"),
    ("slippage", r"[0-9]{1,2}(\.[0-9]{1,4})?%"),
    ("every", "(1|3|5|15|30)m|(1|2|4|6|8|12)h|1d"),
    ("expires", DURATION),
    ("after", DURATION),
    ("asset", "[A-Za-z0-9]{1,32}"),
    ("market", "[A-Za-z0-9]{1,32}/[A-Za-z0-9]{1,32}"),
    ("id", "[0-9a-f]{1,16}"),
    ("request_id", "[!-~]{1,200}"),
];

pub fn finish(mut document: Value) -> Value {
    let schemas = document["components"]["schemas"].clone();
    flatten(&mut document, &schemas);
    for schema in members(&mut document["components"]["schemas"]) {
        // Only what is read forbids other fields.
        if schema["additionalProperties"] == false {
            let fields = schema["properties"].as_object_mut().into_iter().flatten();
            fields.for_each(|(name, field)| narrow(name, field));
        }
    }
    // A generator would only number them.
    let messages = document["components"]["schemas"]["Message"]["oneOf"].as_array_mut();
    for message in messages.into_iter().flatten() {
        let kind = message["properties"]["type"]["enum"][0].as_str().unwrap_or_default();
        message["title"] = format!("{kind} message").into();
    }
    let failure = json!({ "$ref": "#/components/schemas/FailureReport" });
    for call in members(&mut document["paths"]).flat_map(members) {
        for parameter in
            call.get_mut("parameters").and_then(Value::as_array_mut).into_iter().flatten()
        {
            let name = parameter["name"].as_str().unwrap_or_default().to_owned();
            narrow(&name, &mut parameter["schema"]);
        }
        for (status, description) in [
            ("401", "The token is missing or wrong"),
            (
                "403",
                "The caller is a web page, or --trade-only or the token's limits forbid the call",
            ),
            ("413", "The body is too large"),
        ] {
            let content = json!({ "application/json": { "schema": failure } });
            call["responses"][status] = json!({ "description": description, "content": content });
        }
    }
    document
}

/// Says which texts the field `name` takes.
fn narrow(name: &str, field: &mut Value) {
    let is_text = field.get("format").is_none();
    if let Some((_, pattern)) = PATTERNS.iter().find(|(its, _)| is_text && *its == name) {
        field["pattern"] = format!("^({pattern})$").into();
    }
}

fn members(value: &mut Value) -> impl Iterator<Item = &mut Value> {
    value.as_object_mut().into_iter().flat_map(Map::values_mut)
}

/// Turns each `allOf` into one object, or into a choice of objects, as generators cannot nest them.
fn flatten(value: &mut Value, schemas: &Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| flatten(item, schemas)),
        Value::Object(fields) => fields.values_mut().for_each(|field| flatten(field, schemas)),
        _ => return,
    }
    let Some(Value::Array(parts)) = value.as_object_mut().and_then(|it| it.remove("allOf")) else {
        return;
    };
    let mut objects = vec![json!({ "type": "object", "properties": {}, "required": [] })];
    for mut part in parts {
        if let Some((_, name)) = part["$ref"].as_str().and_then(|it| it.rsplit_once('/')) {
            part = schemas[name].clone();
            flatten(&mut part, schemas);
        }
        let choices = part["oneOf"].as_array().map_or(std::slice::from_ref(&part), Vec::as_slice);
        let joined = |object| choices.iter().map(move |choice| join(object, choice));
        objects = objects.iter().flat_map(joined).collect();
    }
    let flat = if objects.len() == 1 { objects.remove(0) } else { json!({ "oneOf": objects }) };
    for (key, entry) in flat.as_object().into_iter().flatten() {
        value[key] = entry.clone();
    }
}

/// The object that has the fields of both.
fn join(one: &Value, other: &Value) -> Value {
    let (mut properties, mut required) = (Map::new(), Vec::new());
    for part in [one, other] {
        properties.extend(part["properties"].as_object().cloned().unwrap_or_default());
        required.extend(part["required"].as_array().cloned().unwrap_or_default());
    }
    json!({ "type": "object", "properties": properties, "required": required })
}

//! A query across namespaces answers as one namespace that has all their rows does, for every type of attribute.
//!
//! Each namespace has only some of the attributes. Some have had only empty arrays or whole numbers where others
//! have settled or widened the type, and only some declare a path. The union has each row's namespace in `origin`.

use serde_json::{Value, json};

use super::across::{across, query, write};
use super::*;

const NAMES: [&str; 3] = ["a", "b", "c"];
const ROWS_EACH: u64 = 12;
const QUERIES: usize = 150;
/// Each is the name of an attribute, and so is each with `[]` before it.
const SCALARS: [&str; 7] = ["bool", "int", "uint", "float", "string", "uuid", "datetime"];
/// These are inferred. `amount` and `[]amount` may have fractions, and `tags` and `parties` may stay empty.
const INFERRED: [&str; 4] = ["amount", "[]amount", "tags", "parties"];
const OTHERS: [&str; 7] = ["bytes", "source", "text", "sparse", "multi", "v16", "v8"];

struct Maker(world::Dice);

impl Maker {
    fn below(&self, bound: u64) -> u64 {
        self.0.within(0..=bound - 1)
    }

    fn pick<T: Copy>(&self, all: &[T]) -> T {
        self.0.pick(all)
    }

    /// A value of the attribute `name`. One that `is_narrow` leaves an inferred type as narrow as it can be.
    fn value(&self, name: &str, is_narrow: bool) -> Value {
        let (number, words) = (self.below(6), ["rent", "lease", "notice", "due"]);
        if let Some(element) = name.strip_prefix("[]") {
            return (0..number % 3).map(|_| self.value(element, is_narrow)).collect();
        }
        match name {
            "bool" => json!(number < 3),
            "int" | "source.page" => json!(number as i64 - 3),
            "uint" => json!(number),
            "amount" if is_narrow => json!(number),
            "float" | "amount" => json!(number as f64 / 2.0),
            "string" => json!(self.pick(&words)),
            "uuid" => json!(format!("00000000-0000-0000-0000-00000000000{number}")),
            "datetime" => json!(format!("202{number}-01-01T00:00:00Z")),
            "tags" | "parties" if is_narrow => json!([]),
            "tags" => self.value("[]string", false),
            "parties" => json!([{"name": self.pick(&words)}]),
            "bytes" => json!(self.pick(&["AA==", "AQI="])),
            "source" => json!({"page": self.value("int", false), "n": number}),
            "text" => json!(Vec::from_iter((0..=number).map(|_| self.pick(&words))).join(" ")),
            "sparse" => json!({self.pick(&words): number + 1}),
            "multi" => json!([[number, 1], [self.below(6), 2]]),
            _ => json!([number, self.below(6)]),
        }
    }

    /// The write that makes the namespace with this `number`. The last has every attribute, in its widest type.
    fn namespace(&self, number: usize) -> Value {
        let is_last = number == NAMES.len() - 1;
        let mut rows =
            Vec::from_iter((0..ROWS_EACH).map(|row| json!({"id": row * 3 + number as u64})));
        let mut schema = json!({});
        for name in attributes() {
            if !is_last && self.below(4) == 0 {
                continue;
            }
            let is_narrow = !is_last && self.below(3) > 0;
            for row in &mut rows {
                if self.below(5) > 0 {
                    row[&name] = self.value(&name, is_narrow);
                }
            }
            if !INFERRED.contains(&&*name) {
                schema[&name] = declaration(&name, is_narrow);
            }
        }
        json!({"upsert_rows": rows, "schema": schema, "distance_metric": "euclidean_squared"})
    }

    fn scalar(&self) -> &'static str {
        self.pick(&[&SCALARS[..], &["amount", "amount", "source.page"]].concat())
    }

    fn filter(&self, depth: usize) -> Value {
        let (scalar, element) = (self.scalar(), self.pick(&[&SCALARS[..], &["amount"]].concat()));
        match self.below(if depth == 0 { 7 } else { 10 }) {
            0 | 1 => {
                json!([scalar, self.pick(&["Eq", "NotEq", "Lt", "Gte"]), self.value(scalar, false)])
            }
            2 => json!([
                self.pick(&[scalar, "tags", "v16", "sparse", "unknown"]),
                self.pick(&["Eq", "NotEq"]),
                null
            ]),
            3 => json!([
                format!("[]{element}"),
                self.pick(&["Contains", "NotContains", "AnyLt"]),
                self.value(element, false)
            ]),
            4 => json!([
                "tags",
                self.pick(&["ContainsAny", "NotContainsAny", "Eq"]),
                self.value("tags", false)
            ]),
            5 => json!(["text", "ContainsAllTokens", self.value("string", false)]),
            6 => json!([self.pick(&["$namespace", "string"]), "Glob", self.pick(&["a*", "*e"])]),
            7 => json!(["Not", self.filter(depth - 1)]),
            _ => {
                json!([self.pick(&["And", "Or"]), [self.filter(depth - 1), self.filter(depth - 1)]])
            }
        }
    }

    fn key(&self) -> &'static str {
        let scalar = self.scalar();
        self.pick(&[scalar, scalar, "$namespace", "unknown"])
    }

    fn ranking(&self) -> Value {
        let vector = self.pick(&["v16", "v8", "multi"]);
        match self.below(7) {
            0 => json!([vector, "kNN", self.value(vector, false)]),
            1 => json!(["text", "BM25", self.value("text", false)]),
            2 => json!(["sparse", "SparseKNN", self.value("sparse", false)]),
            3 => json!(["Max", 0, ["Attribute", self.pick(&["amount", "int", "uint", "float"])]]),
            _ => (0..=self.below(3))
                .map(|_| json!([self.key(), self.pick(&["asc", "desc"])]))
                .collect(),
        }
    }

    fn query(&self) -> Value {
        let (scalar, number) = (self.scalar(), self.pick(&["amount", "int", "uint", "float"]));
        let aggregates = json!({"n": ["Count"], "sum": ["Sum", number], "most": ["Max", scalar], "all": ["Distinct", self.scalar()]});
        let mut query = match self.below(6) {
            0 => json!({"aggregate_by": aggregates}),
            1 => json!({"aggregate_by": aggregates, "group_by": [{"key": self.key()}], "limit": 4}),
            2 => {
                json!({"rank_by": self.ranking(), "limit": {"total": 9, "per": {"attributes": [scalar], "limit": 2}}})
            }
            3 => {
                json!({"rank_by": self.ranking(), "limit": 9, "include_attributes": [scalar, "parties", "[]amount"]})
            }
            _ => {
                json!({"rank_by": self.ranking(), "limit": 9, "offset": self.below(4), "exclude_attributes": ["origin"]})
            }
        };
        if self.below(3) > 0 {
            query["filters"] = self.filter(2);
        }
        query["unknown_attributes"] = "null".into();
        query
    }
}

fn attributes() -> impl Iterator<Item = String> {
    let arrays = SCALARS.iter().map(|name| format!("[]{name}"));
    SCALARS.into_iter().chain(INFERRED).chain(OTHERS).map(String::from).chain(arrays)
}

fn declaration(name: &str, lacks_path: bool) -> Value {
    match name {
        "source" if lacks_path => json!("json"),
        "source" => json!({"type": "json", "paths": {"page": "int"}}),
        "text" => json!({"type": "string", "full_text_search": true}),
        "sparse" => json!({"type": "{}f16", "sparse_knn": {"distance_metric": "dot_product"}}),
        "multi" => json!({"type": "[][2]f32", "ann": {"late_interaction": true}}),
        "v16" => json!({"type": "[2]f16", "ann": true, "nullable": true}),
        "v8" => json!({"type": "[2]i8", "ann": true, "nullable": true}),
        _ => json!(name),
    }
}

/// All of a reply that is to be the same.
fn answer((status, mut reply): (u16, Value)) -> Value {
    assert_eq!(status, 200, "{reply}");
    reply
        .as_object_mut()
        .unwrap()
        .retain(|it, _| !["billing", "performance", "lacking"].contains(&&**it));
    for row in reply.get_mut("rows").and_then(Value::as_array_mut).into_iter().flatten() {
        row.as_object_mut().unwrap().remove("$namespace");
    }
    reply
}

#[test]
fn a_query_across_namespaces_answers_as_their_union_does() {
    tell(
        |_| {},
        async |client| {
            let maker = Maker(world::Dice::new(client.fleet.world.dice.bits()));
            for (number, name) in NAMES.into_iter().enumerate() {
                let mut body = maker.namespace(number);
                write(client, name, body.clone()).await;
                let rows = body["upsert_rows"].as_array_mut().unwrap();
                rows.iter_mut().for_each(|row| row["origin"] = name.into());
                write(client, "union", body).await;
            }
            client.await_index(maker.pick(&NAMES)).await;
            for _ in 0..QUERIES {
                let asked = maker.query();
                let of_union = asked.to_string().replace("$namespace", "origin").parse().unwrap();
                let expected = answer(query(client, "union", of_union).await);
                assert_eq!(
                    answer(across(client, &NAMES, asked.clone()).await),
                    expected,
                    "{asked}"
                );
            }
        },
    );
}

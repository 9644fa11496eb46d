//! The keys of a TOML file as Markdown, from the source of the struct that serde reads the file into.

use std::fs;

use syn::{Attribute, Expr, Field, GenericArgument, Item, Lit, Meta, PathArguments, Type};

use crate::{in_repository, sentences, table};

/// One table of a settings file, from the struct `name` in `source`. Panics if a key has no doc comment.
pub fn settings(heading: &str, source: &str, name: &str) -> String {
    let file = syn::parse_file(&fs::read_to_string(in_repository(source)).unwrap()).unwrap();
    let found = file.items.iter().find_map(|item| match item {
        Item::Struct(it) if it.ident == name => Some(it),
        _ => None,
    });
    let found = found.unwrap_or_else(|| panic!("{source} has no struct {name}"));
    let row = |field: &Field| {
        let key = field.ident.as_ref().unwrap();
        let meaning =
            doc_comment(&field.attrs).unwrap_or_else(|| panic!("{key} has no doc comment"));
        let has_default =
            tells_serde(&found.attrs, "default") || tells_serde(&field.attrs, "default");
        let is_optional = has_default || name_and_item(&field.ty).0 == "Option";
        let need = if is_optional { "" } else { ", required" };
        vec![format!("`{key}`"), format!("{}{need}", in_toml(&field.ty)), meaning]
    };
    let keys = found.fields.iter().filter(|field| !tells_serde(&field.attrs, "skip"));
    let table = table(&["Key", "Type", "Meaning"], &Vec::from_iter(keys.map(row)));
    format!("### {heading}\n\n{table}")
}

fn doc_comment(attributes: &[Attribute]) -> Option<String> {
    let lines = attributes.iter().filter(|it| it.path().is_ident("doc")).filter_map(|it| {
        let Expr::Lit(value) = &it.meta.require_name_value().ok()?.value else { return None };
        let Lit::Str(line) = &value.lit else { return None };
        Some(line.value())
    });
    Some(String::from_iter(lines)).filter(|it| !it.is_empty()).map(|it| sentences(&it))
}

fn tells_serde(attributes: &[Attribute], option: &str) -> bool {
    attributes.iter().any(|it| match &it.meta {
        Meta::List(list) if list.path.is_ident("serde") => {
            list.tokens.clone().into_iter().any(|token| token.to_string() == option)
        }
        _ => false,
    })
}

/// `Vec<String>` gives `Vec` and `String`.
fn name_and_item(rust: &Type) -> (String, Option<&Type>) {
    let Type::Path(path) = rust else { panic!("a setting's type must have a name") };
    let last = path.path.segments.last().unwrap();
    let item = match &last.arguments {
        PathArguments::AngleBracketed(it) => match it.args.first() {
            Some(GenericArgument::Type(item)) => Some(item),
            _ => None,
        },
        _ => None,
    };
    (last.ident.to_string(), item)
}

fn in_toml(rust: &Type) -> String {
    let (name, item) = name_and_item(rust);
    match (name.as_str(), item) {
        ("Option", Some(item)) => in_toml(item),
        ("Vec", Some(item)) => format!("list of {}s", in_toml(item)),
        ("bool", _) => "boolean".into(),
        ("u16" | "u32" | "u64", _) => "integer".into(),
        ("f64", _) => "number".into(),
        ("String" | "PathBuf" | "SocketAddr" | "Address", _) => "string".into(),
        _ => "table".into(),
    }
}

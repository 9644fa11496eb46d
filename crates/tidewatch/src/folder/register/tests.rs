use super::*;

const PLAIN: &str = "name,latitude,longitude,platform,needs_isolation\n\
                     T1,54.18,-5.5,p001,false\n\
                     T2,54.2,6,p002,\n";

fn read(files: &[(&str, &[u8])]) -> Result<Changes, String> {
    let dir = tempfile::tempdir().unwrap();
    for (name, bytes) in files {
        fs::write(dir.path().join(name), bytes).unwrap();
    }
    let source = Source { register: Some(dir.path().into()), ..Source::default() };
    source.read().map(Option::unwrap).map_err(|error| format!("{error:#}"))
}

#[track_caller]
fn refusal(text: &str) -> String {
    read(&[("turbines.csv", text.as_bytes())]).unwrap_err()
}

#[test]
fn turbines_are_the_same_however_a_spreadsheet_saved_them() {
    let plain = read(&[("turbines.csv", PLAIN.as_bytes())]).unwrap().turbines;
    assert_eq!((plain[0].longitude, plain[0].needs_isolation), (-5.5, Some(false)));
    let utf_16 = format!("\u{feff}{}", PLAIN.replace(',', "\t"));
    let utf_16 = utf_16.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let texts = [
        PLAIN.replace("false", "FALSE"),
        PLAIN.replace("false", "No"),
        PLAIN.replace(',', ";").replace('.', ","),
        PLAIN.replace("54.18", "\"54,18\""),
        PLAIN.replace("p002,", "p002"),
        PLAIN.replace('\n', ",,\r\n  \r\n,,,,\r\n"),
        format!("\u{feff}{PLAIN}"),
        format!("Turbine,,\nof the north field\n\n{PLAIN}"),
        format!("sep=;\n{}", PLAIN.replace(',', ";")),
    ];
    for bytes in texts.map(String::into_bytes).into_iter().chain([utf_16]) {
        let turbines = read(&[("Turbines.CSV", &bytes)]).map(|it| it.turbines);
        assert_eq!(turbines.as_ref(), Ok(&plain), "{}", String::from_utf8_lossy(&bytes));
    }
}

#[test]
fn a_file_that_might_be_meant_for_a_missing_one_is_named() {
    let crews = ("crews.csv", &b"name\nC1\n"[..]);
    for name in ["Turbine.csv", "turbines.xlsx", "turbines.csv.txt", "assets.csv"] {
        let refusal = read(&[crews, (name, PLAIN.as_bytes())]).unwrap_err();
        assert!(refusal.contains(&format!("no turbines.csv, but it has {name}")), "{refusal}");
    }
    assert_eq!(read(&[crews, ("notes.txt", b"")]).unwrap().crews.len(), 1);
}

#[test]
fn an_export_is_told_all_the_columns_that_it_lacks_at_once() {
    let refusal = refusal("unit_id,latitude,longitude,model\nSEE9001,54.18,5.56,M 5.0\n");
    assert!(
        refusal.contains(r#"["model"], and lacks ["platform", "needs_isolation"]"#),
        "{refusal}"
    );
}

#[test]
fn a_cell_that_can_not_be_read_is_named_with_its_line() {
    for (was, now, cause) in [
        ("false", "maybe", "its needs_isolation: \"maybe\" is neither"),
        ("54.18", "54°11'", "its latitude: \"54°11'\" is not in degrees"),
        ("54.18", "54,18", "\"false\" is under no column"),
    ] {
        let refusal = refusal(&PLAIN.replace(was, now));
        assert!(refusal.starts_with("line 2 of") && refusal.contains(cause), "{refusal}");
    }
    assert!(refusal("").contains("has no row that names its columns"));
    assert!(refusal(&PLAIN.replace("longitude", "Platform")).contains("2 columns named"));
    let refusal = read(&[("people.csv", b"name,full_name,role\nj,J\xf6rg,technician\n")]);
    assert!(refusal.unwrap_err().contains("is not UTF-8"));
}

#[test]
fn a_stray_quote_does_not_swallow_the_rows_after_it() {
    let noted = |first: &str, last: &str| {
        format!(
            "name,latitude,longitude,platform,notes\nT1,54,6,p001,{first}\nT2,54,6,p002\n\
             T3,54,6,p003,{last}\n"
        )
    };
    for text in [noted("\"old type", ""), noted("\"", "\"")] {
        assert!(refusal(&text).contains("line 2"), "{text}");
    }
    let two_lines = noted("\"old type,\nto be replaced, in May\"", "");
    assert_eq!(read(&[("turbines.csv", two_lines.as_bytes())]).unwrap().turbines.len(), 3);
}

#[test]
fn a_full_name_is_kept_as_it_would_be_typed() {
    for saved in ["Jo\u{308}rg Berg", "Jörg\u{a0}Berg", "Jörg \t Berg\0", "\"Jörg\nBerg\""] {
        let text = format!("name,full\u{a0}name,role\nj,{saved},technician\n");
        assert_eq!(
            read(&[("people.csv", text.as_bytes())]).unwrap().people[0].full_name,
            "Jörg Berg"
        );
    }
}

#[test]
fn no_row_is_lost_to_a_quote_however_lines_end_and_however_short_it_is() {
    const HEADER: &str = "name,latitude,longitude,platform,needs_isolation,note";
    for text in [
        format!("{HEADER}\nT1,54,6,p001,true,\"new\nT2,54,6,p001,true,\n"),
        format!("{HEADER}\nT1,54,6,p001,true,\"new\nT2,54,6,p001\n"),
        format!("{HEADER}\nT1,54,6,p001,true,\"\nT2,54,6,p001,true,\n"),
        format!("{HEADER},\"more\nT2,54,6,p001,true,5\"\nT1,54,6,p001,true,\n"),
    ] {
        for end in ["\n", "\r", "\r\n"] {
            assert!(refusal(&text.replace('\n', end)).contains("takes \"T2,"), "{text} {end:?}");
        }
    }
}

#[test]
fn a_first_table_is_not_taken_for_the_title_of_a_wider_one() {
    let refusal = refusal(&format!("name,latitude,longitude,platform\nT0,54,6,p001\n{PLAIN}"));
    assert!(refusal.contains("Keep one table"), "{refusal}");
}

#[test]
fn a_turbine_is_named_by_an_exports_column_only_if_it_has_no_name() {
    for (columns, name) in [("unit_id,name", "B"), ("turbine,unit_id", "A"), ("x,unit_id", "B")] {
        let text = format!("{columns},latitude,longitude,platform\nA,B,54,6,p001\n");
        assert_eq!(read(&[("turbines.csv", text.as_bytes())]).unwrap().turbines[0].name, name);
    }
}

#[test]
fn a_new_turbine_under_merged_cells_is_refused() {
    let merged = read(&[("turbines.csv", PLAIN.replace("p002", "").as_bytes())]).unwrap();
    assert!(merged.amendment_of(None).unwrap_err().to_string().contains("T2 gives no platform"));
}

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
    assert_eq!((plain[0].longitude, plain[0].platform.as_deref()), (-5.5, Some("p001")));
    let utf_16 = format!("\u{feff}{}", PLAIN.replace(',', "\t"));
    let utf_16 = utf_16.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let texts = [
        PLAIN.replace("false", "FALSE"),
        PLAIN.replace("false", "FALSCH").replace("p002,", "p002,WAHR"),
        PLAIN.replace("false", "0.0").replace("p002,", "p002,1.0"),
        PLAIN.replace("false", "No").replace("p002,", "p002,maybe"),
        PLAIN.replace("false", "N").replace("p002,", "p002,Y"),
        PLAIN.replace("false", "f").replace("p002,", "p002,t"),
        PLAIN.replace("p00", "P00"),
        PLAIN.replace("54.18", "54.18°").replace("p001", "p001\u{a0}"),
        PLAIN.replace("\nT1", "\n,-,-,,\nT1"),
        PLAIN.replace("\nT1", "\n[text],deg N,°E,,(yes/no)\nT1"),
        PLAIN.replace(
            "\nT2",
            "\n-----\nSubtotal,54.18,-5.5\nname,latitude,longitude,platform,needs_isolation\nT2",
        ),
        format!("{PLAIN}Total,108.38,0.5,,\nAverage,54.19,0.25,2,2\n(2 rows)\n"),
        format!("```csv\n{PLAIN}```\n"),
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
    assert!(refusal.contains(r#"["model"], and lacks ["platform", "groups"]"#), "{refusal}");
    let refusal = read(&[("people.csv", b"name,full_name,role,team\nj,J,technician,C3\n")]);
    assert!(refusal.unwrap_err().contains(r#"["team"], and lacks ["crew", "key"]"#));
}

#[test]
fn no_spelling_of_the_column_of_groups_is_passed_over() {
    for column in ["groups;", "Groups (optional)", "group", "string"] {
        let refusal =
            refusal(&format!("name,latitude,longitude,platform,{column}\nT1,54,6,p001,S1\n"));
        assert!(refusal.contains(r#"and lacks ["groups"]"#), "{refusal}");
    }
}

#[test]
fn a_failed_lookup_or_two_joined_names_become_no_group() {
    let sheet = |cell: &str| {
        format!(
            "name,latitude,longitude,platform,groups\nT1,54,6,p001,S1|south\nT2,54,6,p001,{cell}\n"
        )
    };
    for cell in ["#N/A", "#NV", "#REF!", "#NAME?"] {
        assert!(refusal(&sheet(cell)).contains("its groups: \"#"), "{cell}");
    }
    let rows = |cell| {
        read(&[("turbines.csv", sheet(cell).as_bytes())]).unwrap().amendment_of(None).unwrap()
    };
    for cell in ["S1/south", "s1 + South", "south S1"] {
        assert!(new_groups(&rows(cell), &rows("S1")).is_err(), "{cell}");
        assert!(
            new_groups(&rows(cell), &rows(cell)).unwrap().is_empty(),
            "{cell} is in the register"
        );
    }
    for cell in ["#3", "south 2", "33/66 kV", "Северная линия"] {
        assert_eq!(Vec::from_iter(new_groups(&rows(cell), &rows("S1")).unwrap()), [cell]);
    }
}

#[test]
fn a_cell_that_can_not_be_read_is_named_with_its_line() {
    for (was, now, cause) in [
        ("T1", "", "its name: it is empty"),
        ("54.18,-5.5,p001,false", "TBD,TBD", "its latitude: \"TBD\" is not in degrees"),
        ("54.18", "54°11'", "its latitude: \"54°11'\" is not in degrees"),
        ("54.18", "54,18", "\"false\" is under no column"),
    ] {
        let refusal = refusal(&PLAIN.replace(was, now));
        assert!(refusal.starts_with("line 2 of") && refusal.contains(cause), "{refusal}");
    }
    assert!(refusal("").contains("has no row that names its columns"));
    assert!(refusal(&PLAIN.replace("longitude", "Platform")).contains("2 columns named"));
}

#[test]
fn windows_1252_is_refused_by_its_line_in_a_cell_that_is_read_and_is_harmless_elsewhere() {
    let refusal =
        read(&[("people.csv", b"name,full_name,role\nj,J\xf6rg,technician\n")]).unwrap_err();
    assert!(refusal.starts_with("line 2 of"), "{refusal}");
    assert!(
        refusal.ends_with("\"J\u{fffd}rg\" is not UTF-8. Save the sheet as \"CSV UTF-8\""),
        "{refusal}"
    );
    let noted = b"S\xfcdfeld\nname,vessel,note\nC3,v001,\xdcbergabe\n";
    assert_eq!(read(&[("crews.csv", noted)]).unwrap().crews[0].name, "C3");
}

fn crews(text: &str) -> Result<Vec<String>, String> {
    let people = b"name,full_name,role,crew\nj,J,technician,Night shift\n";
    let changes = read(&[("crews.csv", text.as_bytes()), ("people.csv", people)])?;
    Ok(changes.crews.into_iter().map(|it| it.name).collect())
}

#[test]
fn a_total_or_a_count_becomes_no_crew_turbine_or_person() {
    for footer in [
        "Total",
        "TOTAL,2",
        "Grand Total,",
        "(2 rows)",
        "(1 row)",
        "(2 row(s) affected)",
        "2 rows selected.",
        "Count: 2",
        ",Total: 2",
        "Gesamtergebnis",
        "\n\nSumme,\n(2 rows)",
    ] {
        assert_eq!(crews(&format!("name,vessel\nC3,v001\nC4,\n{footer}\n")).unwrap(), ["C3", "C4"]);
        let [turbines, people] =
            [PLAIN, "name,full_name,role\nj,J,technician\n"].map(|it| format!("{it}{footer}\n"));
        let changes =
            read(&[("turbines.csv", turbines.as_bytes()), ("people.csv", people.as_bytes())]);
        assert_eq!(changes.map(|it| (it.turbines.len(), it.people.len())), Ok((2, 1)), "{footer}");
    }
}

#[test]
fn a_last_line_that_is_unlike_the_rows_is_refused_by_its_line() {
    for footer in
        ["Exported 2027-01-10", "Page 1 of 1", "End of report,", "Yhteensä", "Total 2", "2"]
    {
        for rows in [
            "name,vessel\nC3,v001\nC4,v002",
            "name,vessel\nC3,\nC4,",
            "name,vessel\nAlpha,v001\nBravo,v002",
            "name\nAlpha\nNight shift",
        ] {
            let refusal = crews(&format!("{rows}\n{footer}\n")).unwrap_err();
            let name = format!("{:?} may be a footer", footer.trim_end_matches(','));
            assert!(refusal.starts_with("line 4 of") && refusal.contains(&name), "{refusal}");
        }
    }
    assert!(refusal(&format!("{PLAIN}Centre,54.19,0.25,,\n")).contains("may be a footer"));
}

#[test]
fn a_crew_is_not_taken_for_a_footer_if_it_is_like_the_others_or_has_a_vessel_or_people() {
    for (rows, last) in [
        ("C3,v001\nD12,", "D12"),
        ("Row 1\nRow 2", "Row 2"),
        ("C3,\nB0n0,", "B0n0"),
        ("Standby", "Standby"),
        ("Alpha,\nBravo,none", "Bravo"),
        ("C3,\nTotal,v001", "Total"),
        ("C3,\nStandby,none", "Standby"),
        ("C3,\nNight shift,", "Night shift"),
    ] {
        let names = crews(&format!("name,vessel\n{rows}\n")).unwrap();
        assert_eq!((names.len(), names.last().unwrap().as_str()), (rows.lines().count(), last));
    }
}

#[test]
fn a_row_of_an_old_sheet_equals_the_row_that_was_stored_from_it() {
    let rows = read(&[("turbines.csv", PLAIN.as_bytes())]).unwrap().amendment_of(None).unwrap();
    assert_eq!(Vec::from_iter(rows.turbines.iter().map(|it| it.needs_isolation)), [false, true]);
}

#[test]
fn an_old_sheet_whose_turbine_has_no_platform_and_needed_no_report_still_opens() {
    let old = read(&[("turbines.csv", PLAIN.replace("p001", "").as_bytes())]).unwrap();
    assert_eq!(old.amendment_of(None).unwrap().turbines[0].platform, None);
}

#[test]
fn a_stray_quote_does_not_swallow_the_rows_after_it() {
    let noted = |first: &str, last: &str| {
        format!(
            "name,latitude,longitude,platform,notes,groups\nT1,54,6,p001,{first}\nT2,54,6,p002\n\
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
    const HEADER: &str = "name,latitude,longitude,platform,needs_isolation,note,groups";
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
        let text = format!("{columns},latitude,longitude,platform,groups\nA,B,54,6,p001\n");
        assert_eq!(read(&[("turbines.csv", text.as_bytes())]).unwrap().turbines[0].name, name);
    }
}

#[test]
fn a_new_turbine_under_merged_cells_is_refused() {
    let merged = read(&[("turbines.csv", PLAIN.replace("p002", "").as_bytes())]).unwrap();
    assert!(merged.amendment_of(None).unwrap_err().to_string().contains("T2 gives no platform"));
}

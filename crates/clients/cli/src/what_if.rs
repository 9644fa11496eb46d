//! `tidewatch members --what-if`, in words.

use tidewatch_api_types::{Margin, WhatIf};

use super::print;

pub fn show(WhatIf { total, needed, alone, out_of_reach, with_out_of_reach, .. }: &WhatIf) {
    let words = |Margin { left, decides, liars }: &Margin| {
        let verdict = match decides {
            true => format!("decisions go on, with room for {liars} more to lie or fail"),
            false => "decisions STOP".into(),
        };
        format!("{verdict}. Weight {left} of {total} is left, and {needed} is needed.")
    };
    print::line(format!("With those dark, {}", words(alone)));
    if !out_of_reach.is_empty() {
        let (count, verdict) = (out_of_reach.len(), words(with_out_of_reach));
        print::line(format!("With the {count} now out of reach as well, {verdict}"));
    }
}

# field-13: a NaN in quotes was saved as a good reading

Found by an independent tester of plants and gateways in the field.

**How it showed.** `{"value":"NaN"}` became a good text.

**Cause.** Only a plain payload was read as a number.

**Fix.** Each language's spelling of NaN and infinity is a null, wherever it stands.

**Test.** `field_gateways.nan_in_quotes`, and `a_nan_is_known_in_each_languages_spelling`.

**Cost.** Those words can't be saved as texts.

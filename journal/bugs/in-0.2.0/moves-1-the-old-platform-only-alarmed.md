# moves-1: the NOT isolated of a moved turbine's old platform only raised an alarm

**Found by** a review of the known issues and the code behind them.

**How it showed.** A turbine was given to another platform, which gave its word. The old one then said NOT isolated, or came back from a cut or a refounding with one pending. That was refused as `not_platform`, and the turbine stayed safe to board.

**Cause.** The ledger kept no former platform.

**Fix.** Rules 7 keep each move for 30 days, as they do an ended key. The old platform can retract for that long, and can give no word.

**Test.** `bars::the_platform_that_a_turbine_has_left_can_retract_it_for_a_month_and_give_no_word`.

**Cost.** A bridge that is left running at the old platform can bar the turbine, and so can that platform if it is captured.

**What is left.** After 30 days it is refused as before. A word that has waited so long has the same bytes as one that a captured node backdates, and no node may stop work on another's turbine for ever. `nor_is_its_retraction_lost_to_a_longer_cut` is expected to fail.

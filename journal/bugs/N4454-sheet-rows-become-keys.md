# N4454: other totals and repeated headers became a dimension table's keys

**Found by.** An independent tester (a model), on real processes.

**How it showed.** `Totals`, `Subtotal`, and a total of 4.00 below three cells of 1.33 were stored as rows. So was a repeated header in another case, or after the byte order mark of a joined file.

**Cause.** [N4213](N4213-title-taken-for-a-header.md) compared words and sums exactly.

**Fix.** It knows those spellings, and lets a sum of fractions differ by what rounding its cells can explain. A total above its rows or below a single one, and a footnote, still look like data.

**Test.** `SheetsTest`.

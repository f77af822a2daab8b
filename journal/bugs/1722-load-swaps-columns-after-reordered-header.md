# 1722. `load` saved swapped columns after a repeated header in another order

**Found by** an independent model tester, on real processes.

**How it showed.** A file joined two exports, with `id,title,price,stock` and then `id,title,stock,price`. A listing with the price 70 and the stock 4 was saved with the price 4 and the stock 70.

**Cause.** `CsvRowReader` knew a repeated header only if its cells were equal in order.

**Fix.** A row that has the header's names in another order, ignoring case, ends the load with its line number.

**Rejected.** Adopting the new order would swap all further rows if such a row is data.

**Cost.** A data row that consists of the column names ends the load too. A second header with other names is still read as a row.

**Test.** `DocumentReaderTest.stopsAtAHeaderInAnotherOrder`.

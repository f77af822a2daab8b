# 1013. `load` read the year 99 as 2099

**Found by** an independent model tester of clients, on real processes.

**How it showed.** `31.12.99` with `--date-format dd.MM.yy` became 2099.

**Cause.** `java.time` reads two digits as 2000 to 2099.

**Fix.** A year that would be more than 20 years ahead belongs to the previous century, much as in `SimpleDateFormat`. The manual states the rule. Refusing would have left no way to load such a file.

**Cost.** The result depends on the current year, and a date more than 20 years ahead needs four digits.

**Test.** `SourceConverterTest.convertsTheCellsOfEveryType`.

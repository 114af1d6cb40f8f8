# Q2. Unicode classes in grep miss characters newer than Unicode 6.0

**Found by.** An independent tester of queries (a model).

**How it showed.** `\p{Cf}` missed U+2066, and `(?i)` did not fold U+1E900.

**Cause.** Classes were tested by RE2/J, whose tables are those of Unicode 6.0.

**Fix.** `ClassTester` takes categories, scripts and simple case folding from the JDK, and folds an item before it negates it.

**Cost.** RE2/J still defines the syntax, so the name of a newer script is a 400.

**Test.** `GrepTest.unicodeClassesHaveRecentCharacters` and `foldsTheCaseOfRecentCharacters`; the property test against RE2/J is unchanged.

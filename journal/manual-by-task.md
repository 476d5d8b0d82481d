# A manual with one task to a page

## The problem

The manual had grown to 43,000 words on 40 pages, not counting the known issues, the limits, performance, testing and load runs. Each fix had added its exception beside the rule, so a page started well and then listed cases that few readers meet. A newcomer could not tell which sentences mattered.

## Options

| Option | Why or why not |
|---|---|
| Shorten each sentence | The sentences were already dense. The number of facts was the trouble |
| Delete the exceptions | Tests, checkers and other clients rely on them |
| Keep the rule on the task's page, and move its exceptions to a page of the specifications | Chosen |

## Result

The manual has about 17,000 words on 38 pages, counted with `wc -w`. Fifteen new pages of `docs/spec` hold what left it, mostly in the same sentences. So the documentation as a whole is a little longer than before, as the specifications restate a rule where its exceptions need it.

## How it was checked

A script split the old pages into 2,880 sentences, and looked for a new sentence with at least 80% of each one's words. A language model then read the 465 that had none. Most were reworded or only introduced a page. About 20 facts had been dropped by mistake, such as the statuses of an order and what each node stores, and were put back. One was no longer true: the first tutorial said that an exchange sees the note behind each order.

The script cannot notice a sentence whose words stayed while its meaning changed. No newcomer has tried the new pages.

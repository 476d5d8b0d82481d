//! Payments and view keys, against an operator in memory.

use veil_protocol::{Asset, Refusal, Slot, ViewKey};

use super::tests::{commitments, notes_of};
use super::*;
use crate::testing::{EXPIRY, Operator, seed, swap};
use crate::{Invoice, InvoiceFileError, Mark, Purse, PurseError};

fn invoice(operator: &Operator, number: u64, asset: u16) -> Invoice {
    let funds = Slot { asset: Asset(asset), amount: 150 };
    Invoice::sign(&seed(2), &operator.rollup, number, funds, EXPIRY, None).unwrap()
}

fn pay(operator: &mut Operator, payer: &mut Purse, invoice: &Invoice) {
    let actions = payer.pay(&operator.rollup, invoice, EXPIRY).unwrap().into_actions();
    operator.settle(payer, actions);
}

fn scan(operator: &Operator, seed: Seed) -> (Vec<OwnedNote>, Vec<Event>) {
    let start = Checkpoint::at(&operator.rollup.genesis().state);
    let (mut scanner, mut events) = (Scanner::new(&operator.rollup, vec![seed], start), Vec::new());
    scanner.watch_invoices();
    operator.batches.iter().for_each(|batch| scanner.scan(batch, |_, event| events.push(event)));
    (notes_of(&scanner, 0), events)
}

#[test]
fn a_payee_with_nothing_finds_its_payment_from_the_seed_and_can_withdraw_it() {
    for asset in [0, 1] {
        let mut operator = Operator::new();
        let mut payer = operator.purse(1, 1000, &[(1, 1000)]);
        let invoice = invoice(&operator, 63, asset);
        pay(&mut operator, &mut payer, &invoice);

        let (notes, events) = scan(&operator, seed(2));
        let received = Activity::Received(invoice.funds, invoice.id());
        assert_eq!(
            Vec::from_iter(events.iter().map(|event| (event.activity, event.fee))),
            [(received, -96)]
        );
        let paid = scan(&operator, seed(1)).1[1];
        assert_eq!((paid.activity, paid.fee), (Activity::Paid(invoice.funds), 120));

        let mut payee = Purse::new(seed(2), notes);
        let withdrawal = Withdrawal { asset: Asset(asset), amount: 150, payee: PublicKey([1; 32]) };
        let actions = payee.withdraw(&operator.rollup, withdrawal, EXPIRY).unwrap().into_actions();
        assert!(operator.settle(&mut payee, actions).is_some());
    }
}

#[test]
fn each_payment_adds_a_key_that_a_restore_will_watch() {
    let mut operator = Operator::new();
    let mut payer = operator.purse(1, 100_000, &[(1, 100_000)]);
    for paid in 0..40 {
        let invoice = invoice(&operator, 63 + 2 * paid, 1);
        pay(&mut operator, &mut payer, &invoice);
    }
    assert_eq!(scan(&operator, seed(2)).0.len(), 40);
}

#[test]
fn an_invoice_is_paid_once_in_full_and_to_its_payee_alone() {
    let mut operator = Operator::new();
    let (real, other) = (invoice(&operator, 0, 1), invoice(&operator, 1, 1));
    let mut try_to_pay = |invoice: Invoice| {
        let mut payer = operator.purse(1, 1000, &[(1, 1000), (2, 1000)]);
        let payment = payer.pay(&operator.rollup, &invoice, EXPIRY)?.then;
        Ok(operator.submit(&payment.submission).map(drop))
    };
    for forged in [
        Invoice { funds: Slot { amount: 149, ..real.funds }, ..real.clone() },
        Invoice { funds: Slot { amount: 151, ..real.funds }, ..real.clone() },
        Invoice { funds: Slot { asset: Asset(2), ..real.funds }, ..real.clone() },
        Invoice { allowance: 95, ..real.clone() },
        Invoice { leg: other.leg, ..real.clone() },
    ] {
        assert!(matches!(try_to_pay(forged), Ok(Err(Refusal::Invalid(_)))));
    }
    let greedy = Invoice { allowance: 900, ..real.clone() };
    assert_eq!(try_to_pay(greedy), Err(PurseError::AllowanceTooHigh));
    assert_eq!(try_to_pay(real.clone()), Ok(Ok(())));
    assert_eq!(try_to_pay(real), Ok(Err(Refusal::Spent { leg: 1 })));
}

#[test]
fn an_invoice_survives_a_mail_and_any_damage_is_named() {
    let operator = Operator::new();
    let invoice = invoice(&operator, 0, 1);
    let text = invoice.to_text(&operator.rollup);
    let read = |text: &str| Invoice::from_text(text.as_bytes(), &operator.rollup);
    let lines = text.lines().flat_map(|line| line.as_bytes().chunks(13));
    let quoted =
        String::from_iter(lines.map(|line| format!("> > {}\r\n", String::from_utf8_lossy(line))));
    let mail = format!("\u{feff}Please pay {{soon}}:\r\n{quoted}\r\nThanks :-}}");
    assert_eq!(read(&mail).as_ref(), Ok(&invoice));

    let code = text.find("\"invoice\": \"").unwrap() + 12..text.rfind('"').unwrap();
    for at in code {
        let wrong = if &text[at..=at] == "0" { "1" } else { "0" };
        for slip in [wrong, ""] {
            assert_eq!(
                read(&[&text[..at], slip, &text[at + 1..]].concat()),
                Err(InvoiceFileError::Damaged)
            );
        }
    }
    assert_eq!(read(&text.replace("1.5 T1", "0.5 T1")), Err(InvoiceFileError::Edited));
    assert_eq!(read(&text[..text.len() / 2]), Err(InvoiceFileError::NotAnInvoice));
    let decoy = format!("{{\"pay\": \"0.1 T1\"}}\n{text}");
    assert_eq!(read(&decoy), Err(InvoiceFileError::NotAnInvoice));
    let another = self::invoice(&operator, 6, 150).to_text(&operator.rollup);
    assert_eq!(read(&(another + &text)), Err(InvoiceFileError::NotAnInvoice));
}

#[test]
fn a_view_key_finds_all_that_the_seed_does_and_its_signatures_are_refused() {
    let mut operator = Operator::new();
    let rollup = operator.rollup.clone();
    let [mut other, mut owner] = [1, 2].map(|n| operator.purse(n, 9000, &[(1, 900), (2, 900)]));
    operator.trade(&mut owner, &mut other, swap((1, 5), (2, 7)));
    let invoice = invoice(&operator, 5, 1);
    pay(&mut operator, &mut other, &invoice);
    let text = seed(2).view_key(rollup.chain(), main_accounts(&seed(2)), Vec::new()).to_string();
    let pasted = format!("\u{feff}> {}\r\n> {}\r\n", &text[..70], &text[70..]);
    let watcher = Seed::watching(pasted.parse().unwrap());
    assert!(text[..text.len() - 2].parse::<ViewKey>().is_err());

    for is_own in [true, false] {
        let note = owner.notes()[0].nullifier();
        let payee = payout_key(&seed(if is_own { 2 } else { 1 }), &note).public();
        let withdrawal = Withdrawal { asset: Asset(1), amount: 1, payee };
        let action = owner.withdraw(&rollup, withdrawal, EXPIRY).unwrap().then;
        let leg = ScanLeg::from(&operator.posted(&action.submission).unwrap().legs()[0]);
        assert_eq!(is_payout(&watcher, rollup.chain(), &leg, &payee), is_own);
        operator.settle(&mut owner, vec![action]);
    }
    let ((notes, events), (watched, seen)) =
        (scan(&operator, seed(2)), scan(&operator, watcher.clone()));
    assert_eq!((commitments(&watched), seen), (commitments(&notes), events));

    // The quotes of release 0.4.0 gave their successors keys on a ladder.
    let key = notes[0].key();
    let salt = Mark::Quote.link_salt(&seed(2), &key);
    let climbed = seed(2).successor_keys(rollup.chain(), key.kind(), &key, &salt);
    assert!(
        watcher.successor_before_ladders(rollup.chain(), &key, &salt).unwrap().lock()
            == climbed.lock()
    );

    let stored: Vec<OwnedNote> = borsh::from_slice(&borsh::to_vec(&watched).unwrap()).unwrap();
    assert_eq!(commitments(&stored), commitments(&notes));
    let withdrawal = Withdrawal { asset: Asset(1), amount: 1, payee: PublicKey([1; 32]) };
    let attempt = Purse::new(watcher, stored).withdraw(&rollup, withdrawal, EXPIRY).unwrap().then;
    assert!(matches!(operator.submit(&attempt.submission), Err(Refusal::Invalid(_))));
}

//! A marketplace's payloads for the stand-in, and filters on them. A payload is a function of its id, and
//! a filter of its search's number, so every hit is checked without storing either.

use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use trellis_standin::{REGIONS, RowStream, Standin};
use trellis_types::{FieldType, Fields};

const CENTS: u32 = 10_000;
const CATEGORIES: u32 = 20;
const BRANDS: u32 = 200;
const COLOURS: u32 = 4;
const IN_STOCK: f64 = 0.8;
/// A seller has so many consecutive ids, whose vectors are anywhere.
const SELLERS_IDS: u64 = 200;
/// Searches ask for one of the first so many sellers, which 100,000 rows have.
const SELLERS_ASKED: u64 = 500;

/// Which points a search asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum FilterShape {
    /// In stock.
    #[value(name = "80%")]
    Most,
    /// In stock, and in a range of prices.
    #[value(name = "50%")]
    Half,
    #[value(name = "10%")]
    Tenth,
    /// The same, and in one category.
    #[value(name = "1%")]
    Hundredth,
    /// The same, but of one brand.
    #[value(name = "0.1%")]
    Thousandth,
    #[value(name = "0.01%")]
    TenThousandth,
    /// One seller's 200 points.
    Seller,
    /// One of the 64 regions of the data, wherever the query is.
    Far,
    /// A quarter of the points, by a field that is not declared.
    Undeclared,
    /// For three searches in ten, none. For one each, 80%, 50%, 10%, 1%, 0.1%, seller and far.
    Marketplace,
}

struct Listing {
    in_stock: bool,
    cents: u32,
    category: u32,
    brand: u32,
    colour: u32,
}

impl Listing {
    fn of(id: u64) -> Self {
        let mut random = Random::seed_from_u64(id);
        let [cents, category, brand, colour] =
            [CENTS, CATEGORIES, BRANDS, COLOURS].map(|count| random.random_range(0..count));
        Self { in_stock: random.random_bool(IN_STOCK), cents, category, brand, colour }
    }
}

pub fn fields() -> Fields {
    use FieldType::*;
    let keywords = ["category", "brand", "seller"].map(|path| (path, Keyword));
    let others = [("in_stock", Bool), ("price", Float), ("region", Integer)];
    keywords.into_iter().chain(others).map(|(path, kind)| (path.to_owned(), kind)).collect()
}

pub fn payload(standin: &Standin, id: u64) -> String {
    let Listing { in_stock, cents, category, brand, colour } = Listing::of(id);
    let (price, seller) = (price(cents), id / SELLERS_IDS);
    let region = standin.region_of(RowStream::BASE, id);
    format!(
        r#"{{"in_stock":{in_stock},"price":{price},"category":"c{category}","brand":"b{brand}","seller":"s{seller}","region":{region},"colour":{colour}}}"#
    )
}

/// A change that moves a price within its cent. Filters ask for whole cents, so no answer depends on it.
pub fn price_change(id: u64, random: &mut Random) -> String {
    let price = price(Listing::of(id).cents) + f64::from(random.random_range(1..100u8)) / 10_000.0;
    format!(r#"{{"price":{price:.4}}}"#)
}

fn price(cents: u32) -> f64 {
    f64::from(cents) / 100.0
}

/// One search's filter.
pub enum Wanted {
    Offer { cents: Range<u32>, category: Option<u32>, brand: Option<u32> },
    Seller(u64),
    Region(usize),
    Colour(u32),
}

impl FilterShape {
    pub fn of_search(self, number: u64) -> Option<Wanted> {
        self.draw(&mut Random::seed_from_u64(!number))
    }

    fn draw(self, random: &mut Random) -> Option<Wanted> {
        use FilterShape::{Far, Half, Hundredth, Most, Seller, Tenth, Thousandth};
        let (share, has_category, has_brand) = match self {
            Self::Marketplace => {
                let mix = [Most, Half, Tenth, Hundredth, Thousandth, Seller, Far];
                return mix.get(random.random_range(0..10))?.draw(random);
            }
            Self::Most => (IN_STOCK, false, false),
            Self::Half => (0.5, false, false),
            Self::Tenth => (0.1, false, false),
            Self::Hundredth => (0.01 * f64::from(CATEGORIES), true, false),
            Self::Thousandth => (0.001 * f64::from(BRANDS), false, true),
            Self::TenThousandth => (0.0001 * f64::from(BRANDS), false, true),
            Self::Seller => return Some(Wanted::Seller(random.random_range(0..SELLERS_ASKED))),
            Self::Far => return Some(Wanted::Region(random.random_range(0..REGIONS))),
            Self::Undeclared => return Some(Wanted::Colour(random.random_range(0..COLOURS))),
        };
        let width = (share / IN_STOCK * f64::from(CENTS)).round() as u32;
        let least = random.random_range(0..=CENTS - width);
        Some(Wanted::Offer {
            cents: least..least + width,
            category: has_category.then(|| random.random_range(0..CATEGORIES)),
            brand: has_brand.then(|| random.random_range(0..BRANDS)),
        })
    }
}

impl Wanted {
    pub fn json(&self) -> String {
        let is = |key, value: String| format!(r#"{{"key":"{key}","match":{{"value":{value}}}}}"#);
        let conditions = match self {
            Self::Offer { cents, category, brand } => {
                let (least, most) = (price(cents.start), price(cents.end));
                let range = format!(r#"{{"key":"price","range":{{"gte":{least},"lt":{most}}}}}"#);
                let mut all = vec![is("in_stock", true.to_string()), range];
                all.extend(category.map(|category| is("category", format!(r#""c{category}""#))));
                all.extend(brand.map(|brand| is("brand", format!(r#""b{brand}""#))));
                all.join(",")
            }
            Self::Seller(seller) => is("seller", format!(r#""s{seller}""#)),
            Self::Region(region) => is("region", region.to_string()),
            Self::Colour(colour) => is("colour", colour.to_string()),
        };
        format!(r#"{{"must":[{conditions}]}}"#)
    }

    /// It shares no code with the servers' filters.
    pub fn admits(&self, standin: &Standin, id: u64) -> bool {
        match *self {
            Self::Offer { ref cents, category, brand } => {
                let listing = Listing::of(id);
                listing.in_stock
                    && cents.contains(&listing.cents)
                    && category.is_none_or(|category| category == listing.category)
                    && brand.is_none_or(|brand| brand == listing.brand)
            }
            Self::Seller(seller) => id / SELLERS_IDS == seller,
            Self::Region(region) => standin.region_of(RowStream::BASE, id) == region,
            Self::Colour(colour) => Listing::of(id).colour == colour,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::FilterShape::*;
    use super::*;

    #[test]
    fn a_shape_admits_the_share_that_it_is_named_for() {
        let standin = Standin::new(1);
        for (shape, share) in [
            (Half, 0.5),
            (Tenth, 0.1),
            (Hundredth, 0.01),
            (Thousandth, 1e-3),
            (TenThousandth, 1e-4),
        ] {
            let ids = 0..(1000.0 / share) as u64;
            let admitted =
                ids.filter(|&id| shape.of_search(id % 100).unwrap().admits(&standin, id)).count();
            assert!((880..1120).contains(&admitted), "{shape:?}: {admitted}");
        }
    }
}
